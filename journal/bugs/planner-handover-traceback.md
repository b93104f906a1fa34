# A traceback when the planner moves to its own process

**Found by** `benchmarks/limits/model_load.py --model-count 60`, once.

**Symptom.** An origin logged `handler failed: message=Proof` with `RuntimeError: TaskGroup is shutting down`. The peer dialed again, and nothing was lost.

**Cause.** While `PlannerServer.run` waits for its cancelled services, its connections are still open. A handshake for a new model then calls `_start_service` on the closing task group.

**Fix.** A stopping planner refuses a new model with `ConnectionFailedError`.

**Test.** `test_stopping_planner_refuses_a_new_model_without_a_traceback`.
