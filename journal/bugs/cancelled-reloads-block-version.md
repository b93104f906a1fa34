# Reloads that clients gave up hide a later one's progress (open)

- **Found by** a model-run tester of the hosts' fixes. Counting cancelled reloads as attempts caused it.
- **Symptom.** A reload outlasts the resume timeout, and three clients disconnect after that time. Later requests then get 410 while the host downloads the version.
- **Cause.** A host cannot tell a cancellation by the planner from the end of the demand.
- **Not undone,** because a request otherwise never ends if each publish cancels its reload. The gateway could count attempts for each waiting request instead; that is untried.
- **Test.** `test_reload_progresses_after_three_clients_gave_up`, an expected failure.
