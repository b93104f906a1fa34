# A patch for weightcast.yaml: each rollout pod runs one vLLM server on 2 GPUs.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: rollout
spec:
  template:
    spec:
      terminationGracePeriodSeconds: 60
      tolerations: [{key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}]
      initContainers:
        - name: agent
        - name: vllm
          restartPolicy: Always # It stops after the worker, and before the agent.
          image: weightcast-vllm:0.2.0
          args: # It waits for the first version, and starts from the agent's copy.
            - vllm
            - --agent-directory=/slots/agent
            - --socket=/run/vllm/private/vllm.sock
            - --
            - --tensor-parallel-size=2
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {nvidia.com/gpu: 2}
          volumeMounts:
            - {name: slots, mountPath: /slots}
            - {name: socket, mountPath: /run/vllm}
            - {name: shared-memory, mountPath: /dev/shm}
      containers:
        - name: worker
          args:
            - worker
            - --listen=0.0.0.0:7100
            - --advertise=$(POD_NAME).rollout.$(POD_NAMESPACE).svc:7100
            - --agent-directory=/slots/agent
            - --engine=external
            - --server-type=vllm
            - --server-url=unix:/run/vllm/private/vllm.sock
          volumeMounts: [{name: socket, mountPath: /run/vllm}]
      volumes:
        - name: socket
          emptyDir: {}
        - name: shared-memory # Tensor-parallel ranks need more than the default of 64 MiB.
          emptyDir: {medium: Memory, sizeLimit: 8Gi}
