# A fenced learner released the base of its successor's head

- **Found by** a model-run tester.
- **Symptom.** While a new learner uploaded an adapter on base 2, the old one tried to publish on base 3, and was fenced. The archive then dropped base 2, and every request for the new head got 503.
- **Cause.** A publish on a new base removes the tags that no log entry needs, before it learns of the fence. Tags and rollbacks set their base's tag again after their commit, and a publish did not.
- **Fix.** A publish does too. The remover lists the entries again after its removal, so one of the two sees the other.
- **Cost.** One more read from a majority in each publish of an adapter, after its commit.
- **Test.** `test_a_fenced_publisher_releases_no_base_of_its_successor`.
