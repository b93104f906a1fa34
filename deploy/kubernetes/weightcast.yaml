# Sized for a 16 GB model. It needs the Secrets of docs/deployment.md.
# Its workers run the stand-in engine; kustomization.yaml replaces that with vLLM on GPUs.
apiVersion: v1
kind: ConfigMap
metadata:
  name: weightcast
data:
  WEIGHTCAST_ORIGINS: "origin-0.origin:7000,origin-1.origin:7000,origin-2.origin:7000,origin-3.origin:7000,origin-4.origin:7000"
  WEIGHTCAST_TLS_CA_FILE: /tls/ca.crt
  WEIGHTCAST_TLS_CERTIFICATE_FILE: /tls/tls.crt
  WEIGHTCAST_TLS_KEY_FILE: /tls/tls.key
---
apiVersion: v1
kind: Service
metadata:
  name: origin
spec:
  clusterIP: None
  publishNotReadyAddresses: true # An origin becomes ready only after it has reached its peers.
  selector: {app: weightcast, role: origin}
  ports: [{name: weightcast, port: 7000}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: origin
spec:
  serviceName: origin
  replicas: 5
  podManagementPolicy: Parallel # For the first start. Updates still replace one pod at a time.
  selector:
    matchLabels: {app: weightcast, role: origin}
  template:
    metadata:
      labels: {app: weightcast, role: origin}
      annotations: {prometheus.io/scrape: "true", prometheus.io/scheme: https}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: weightcast, role: origin}
      containers:
        - name: origin
          image: weightcast:0.2.0
          args:
            - origin
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_NAME).origin:7000
            - --data-directory=/data/origin
          envFrom: [{configMapRef: {name: weightcast}}]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: WEIGHTCAST_FLEET_TOKEN
              valueFrom: {secretKeyRef: {name: weightcast, key: fleet-token}}
            - name: WEIGHTCAST_PUBLISH_TOKEN
              valueFrom: {secretKeyRef: {name: weightcast, key: publish-token}}
          ports: [{name: weightcast, containerPort: 7000}]
          readinessProbe:
            httpGet: {path: /health, port: 7000, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /metrics, port: 7000, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: "4", memory: 2Gi} # No limit, which would also bound the page cache.
          volumeMounts: [{name: data, mountPath: /data}, {name: tls, mountPath: /tls}]
      volumes: [{name: tls, secret: {secretName: weightcast-origin-tls}}]
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: origin
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: weightcast, role: origin}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: init
spec:
  template:
    spec:
      restartPolicy: OnFailure
      securityContext: {runAsNonRoot: true}
      containers:
        - name: init
          image: weightcast:0.2.0
          args: [init]
          envFrom: [{configMapRef: {name: weightcast}}]
          env:
            - name: WEIGHTCAST_PUBLISH_TOKEN
              valueFrom: {secretKeyRef: {name: weightcast, key: publish-token}}
          volumeMounts: [{name: tls, mountPath: /tls}]
      volumes:
        - name: tls
          secret: {secretName: weightcast-fleet-tls, items: [{key: ca.crt, path: ca.crt}]}
---
apiVersion: v1
kind: Service
metadata:
  name: rollout
spec:
  clusterIP: None
  publishNotReadyAddresses: true # An agent relays before its worker is ready.
  selector: {app: weightcast, role: rollout}
---
apiVersion: apps/v1
kind: StatefulSet # For host names that a certificate can cover. It stores nothing.
metadata:
  name: rollout
spec:
  serviceName: rollout
  replicas: 8
  podManagementPolicy: Parallel
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%} # One pod, without the feature MaxUnavailableStatefulSet.
  selector:
    matchLabels: {app: weightcast, role: rollout}
  template:
    metadata:
      labels: {app: weightcast, role: rollout}
      annotations: {prometheus.io/scrape: "true", prometheus.io/scheme: https}
    spec:
      # The agent reads /proc to find a worker's writable mapping of a version's files.
      shareProcessNamespace: true
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      initContainers:
        - name: agent
          restartPolicy: Always # A sidecar: it stops after the worker has handed off its requests.
          image: weightcast:0.2.0
          args:
            - agent
            - --listen=0.0.0.0:7001
            - --advertise=$(POD_NAME).rollout.$(POD_NAMESPACE).svc:7001
            - --data-directory=/slots/agent
          envFrom: [{configMapRef: {name: weightcast}}]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: WEIGHTCAST_FLEET_TOKEN
              valueFrom: {secretKeyRef: {name: weightcast, key: fleet-token}}
          ports: [{name: agent, containerPort: 7001}]
          resources: # No CPU limit: the agent paces itself by the node's idle time.
            requests: {cpu: "2", memory: 52Gi} # The slots count as the agent's memory.
          volumeMounts: [{name: slots, mountPath: /slots}, {name: tls, mountPath: /tls}]
      containers:
        - name: worker
          image: weightcast:0.2.0
          args:
            - worker
            - --listen=0.0.0.0:7100
            - --advertise=$(POD_NAME).rollout.$(POD_NAMESPACE).svc:7100
            - --agent-directory=/slots/agent
            - --engine=standin
          envFrom: [{configMapRef: {name: weightcast}}]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: WEIGHTCAST_FLEET_TOKEN
              valueFrom: {secretKeyRef: {name: weightcast, key: fleet-token}}
            - name: WEIGHTCAST_API_KEY
              valueFrom: {secretKeyRef: {name: weightcast, key: api-key}}
          ports: [{name: worker, containerPort: 7100}]
          readinessProbe:
            httpGet: {path: /health, port: 7100, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /metrics, port: 7100, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: "4", memory: 4Gi}
          volumeMounts: [{name: slots, mountPath: /slots}, {name: tls, mountPath: /tls}]
      volumes:
        - name: slots
          emptyDir: {medium: Memory, sizeLimit: 48Gi}
        - name: tls
          secret: {secretName: weightcast-fleet-tls}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: weightcast, role: gateway}
  template:
    metadata:
      labels: {app: weightcast, role: gateway}
      annotations: {prometheus.io/scrape: "true", prometheus.io/scheme: https}
    spec:
      securityContext: {runAsNonRoot: true}
      terminationGracePeriodSeconds: 920
      containers:
        - name: gateway
          image: weightcast:0.2.0
          # The drain outlasts any request, because it equals the cluster's max_pin_seconds.
          args: [gateway, "--listen=0.0.0.0:7200", --drain-timeout-seconds=900]
          envFrom: [{configMapRef: {name: weightcast}}]
          env:
            - name: WEIGHTCAST_FLEET_TOKEN
              valueFrom: {secretKeyRef: {name: weightcast, key: fleet-token}}
            - name: WEIGHTCAST_API_KEY
              valueFrom: {secretKeyRef: {name: weightcast, key: api-key}}
          ports: [{name: http, containerPort: 7200}]
          readinessProbe:
            httpGet: {path: /health, port: 7200, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /metrics, port: 7200, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            # Up to 8 processes of one core and about 120 MiB each, and 1 GiB for streams.
            requests: {cpu: "8", memory: 2Gi}
          lifecycle: # New requests arrive until every node has removed the pod from the Service.
            preStop: {exec: {command: [sleep, "10"]}}
          volumeMounts: [{name: tls, mountPath: /tls}]
      volumes: [{name: tls, secret: {secretName: weightcast-fleet-tls}}]
---
apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  selector: {app: weightcast, role: gateway}
  ports: [{name: http, port: 7200}]
