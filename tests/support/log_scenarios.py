"""The bounded scenarios of the model check, each with its invariant."""

import contextlib
from dataclasses import replace
from typing import Any

import msgspec

from tests.support.log_model_checker import LEASE_SECONDS, Context, Program, Scenario
from weightcast.errors import HeadChangedError, PublisherFencedError, VersionUnavailableError
from weightcast.log import proposer, reads, revocations
from weightcast.log.entry import LogEntry, compute_entry_digest, get_version
from weightcast.log.lease_holder import LeaseHolder
from weightcast.log.messages import Ballot, Proposal, Vote
from weightcast.log.replica import Replica
from weightcast.log.rounds import run_round

Facts = list[dict[str, Any]]


def create_entry(parent: LogEntry | None, request_id: str, epoch: int = 1) -> LogEntry:
    parent_digest = compute_entry_digest(parent)
    version = get_version(parent) + 1
    return LogEntry(
        version, f"digest-{request_id}", request_id, parent_digest, epoch, request_id, {}
    )


def create_log(entry_count: int) -> tuple[LogEntry, ...]:
    entries: list[LogEntry] = []
    for index in range(entry_count):
        entries.append(create_entry(entries[-1] if entries else None, f"request{index + 1}"))
    return tuple(entries)


def create_proposer(context: Context, epoch: int, parent: LogEntry | None, name: str):
    instance = proposer.Proposer(context.quorum, epoch, parent, name)
    context.get_live_facts = lambda: {"chosen": instance.chosen}
    return instance


def run_one_ballot(name: str, has_candidate: bool = True) -> Program:
    def run(context: Context):
        candidate = create_entry(None, name) if has_candidate else None
        yield from create_proposer(context, 1, None, name).run_ballot(candidate)

    return Program(run)


def run_first_round(name: str, parent: LogEntry | None = None) -> Program:
    """The publisher of epoch 1, once it has checked that it is not fenced."""

    def run(context: Context):
        proposal = Proposal(Ballot(epoch=1), create_entry(parent, name))
        yield from create_proposer(context, 1, parent, name).propose_entry(proposal)

    return Program(run)


def append_as_old_publisher(context: Context):
    instance = create_proposer(context, 1, None, "old")
    try:
        yield from instance.append_entry(create_entry(None, "old"), may_skip_prepare=True)
    except (PublisherFencedError, HeadChangedError):
        context.facts["failed"] = "old"


def acquire_epoch(context: Context):
    context.facts["epoch"] = (yield from proposer.acquire_epoch(context.quorum)).number


def take_over(context: Context):
    epoch = yield from proposer.acquire_epoch(context.quorum)
    instance = create_proposer(context, epoch.number, None, "new")
    entry = create_entry(None, "new", epoch.number)
    with contextlib.suppress(PublisherFencedError, HeadChangedError):
        if epoch.claim_first_round(entry.version):
            yield from instance.propose_entry(Proposal(Ballot(epoch.number), entry))
        else:
            yield from instance.run_ballot(entry)


def read_head(context: Context):
    head = yield from reads.read_head(context.quorum)
    context.facts.update(chosen=head, read_version=get_version(head))


def revoke_first_version(context: Context):
    yield from revocations.store_revocation(context.quorum, 1, awaits_hosts=False)
    context.facts["is_revoked"] = True


def read_revocations(context: Context):
    versions = yield from revocations.read_revoked_versions(context.quorum)
    context.facts["revoked_count"] = len(versions)


def check_revocation(facts: Facts, *_: object) -> str | None:
    return "a read missed a stored revocation" if facts[1].get("revoked_count") == 0 else None


def run_rollback(name: str, *, is_prepared: bool = False) -> Program:
    def run(context: Context):
        entry = msgspec.structs.replace(create_entry(SHORT_LOG[-1], name), rollback_version=1)
        instance = create_proposer(context, 1, SHORT_LOG[-1], name)
        try:
            if is_prepared:
                yield from instance.propose_entry(Proposal(Ballot(epoch=1), entry))
            else:
                yield from instance.run_ballot(entry)
        except VersionUnavailableError:
            context.facts["failed"] = name

    return Program(run)


def discard_proposals(context: Context):
    instance = proposer.Proposer(context.quorum, 1, SHORT_LOG[-1], "b", should_discard=True)
    context.get_live_facts = lambda: {"chosen": instance.chosen}
    yield from instance.run_ballot(None)
    context.facts["has_discarded"] = instance.has_discarded


def revoke_and_discard(context: Context):
    yield from revoke_first_version(context)
    yield from discard_proposals(context)


def repair_short_log(context: Context):
    yield from create_proposer(context, 1, SHORT_LOG[-1], "d").run_ballot(None)


def has_first_discarded(facts: Facts) -> bool:
    return facts[0].get("has_discarded", False)


def check_discard(facts: Facts, replicas: list[Replica], now_seconds: float) -> str | None:
    entries = get_chosen(facts, replicas)
    if has_first_discarded(facts) and any(entry not in SHORT_LOG for entry in entries):
        return "a discarded proposal, or a later rollback to a revoked version, is chosen"
    return check_agreement(facts, replicas, now_seconds)


def create_holder(context: Context) -> LeaseHolder:
    def record_admission(deadline_seconds: float, _: str) -> None:
        context.facts["deadline_seconds"] = deadline_seconds

    holder = LeaseHolder(context.quorum, "host", 1, context.clock, record_admission)
    holder.set_serving_version(1)
    return holder


def change_lease_duration(first_seconds: float, second_seconds: float) -> Program:
    def run(context: Context):
        holder = create_holder(context)
        if (yield from holder.renew_lease(first_seconds)):
            context.facts["is_changing"] = True
            yield from holder.renew_lease(second_seconds)

    return Program(run)


def hold_lease(should_release: bool) -> Program:
    def run(context: Context):
        holder = create_holder(context)
        is_granted = yield from holder.renew_lease(LEASE_SECONDS)
        if is_granted and should_release:
            yield from run_round(holder.release_lease("not_ready"), Vote, [], bool)
            yield from holder.renew_lease(LEASE_SECONDS)  # It races with copies of the release.

    return Program(run)


def get_chosen(facts: Facts, replicas: list[Replica]) -> list[LogEntry]:
    reported = [fact["chosen"] for fact in facts if fact.get("chosen")]
    return reported + [entry for replica in replicas for entry in replica.entries]


def check_agreement(facts: Facts, replicas: list[Replica], _: float) -> str | None:
    request_ids: dict[int, str] = {}
    failed_request_ids = {fact.get("failed") for fact in facts}
    for entry in get_chosen(facts, replicas):
        if request_ids.setdefault(entry.version, entry.request_id) != entry.request_id:
            return f"two entries are chosen as version {entry.version}"
        if entry.request_id in failed_request_ids:
            return f"request_id={entry.request_id} is chosen but was reported as failed"
    return None


def check_read(facts: Facts, replicas: list[Replica], now_seconds: float) -> str | None:
    if facts[1].get("read_version") == 0:
        return "a read missed an entry that was chosen before it started"
    return check_agreement(facts, replicas, now_seconds)


def check_epochs(facts: Facts, *_: object) -> str | None:
    is_shared = facts[0].get("epoch", 0) == facts[1].get("epoch")
    return "two publishers hold one epoch" if is_shared else None


def check_fencing(facts: Facts, *_: object) -> str | None:
    return "a fenced publisher's entry is chosen" if facts[1].get("chosen") else None


def check_content(facts: Facts, replicas: list[Replica], _: float) -> str | None:
    if any(entry.request_id == "a" for entry in get_chosen(facts, replicas)):
        return "an entry is chosen whose weights only a minority stores"
    return None


def check_restored_content(_: Facts, replicas: list[Replica], __: float) -> str | None:
    if any(replica.entries and replica.incarnation.endswith(".1") for replica in replicas):
        return "a restored origin has an entry whose weights no origin stores"
    return None


def check_lag(facts: Facts, _: list[Replica], now_seconds: float) -> str | None:
    if now_seconds < facts[0].get("deadline_seconds", 0) and facts[1].get("chosen"):
        return "a host admits on version 1 while version 5 is chosen"
    return None


def check_paged_recovery(facts: Facts, replicas: list[Replica], now_seconds: float) -> str | None:
    if any(replica.is_active and replica.head_version < len(LAGGING_LOG) for replica in replicas):
        return "an active origin lacks a page of the log"
    return check_lag(facts, replicas, now_seconds)


def has_recovered(replicas: list[Replica]) -> bool:
    return all(replica.is_active for replica in replicas) and replicas[0].incarnation != "0.0"


def have_all_decided(facts: Facts, replicas: list[Replica], _: float) -> bool:
    return all(fact.get("chosen") for fact in facts)


def has_first_chosen(facts: Facts) -> bool:
    return facts[0].get("chosen") is not None


LAGGING_LOG = create_log(4)
SHORT_LOG = create_log(2)
DISCARD = Scenario(
    (
        Program(discard_proposals),
        run_rollback("a", is_prepared=True),
        Program(repair_short_log, has_first_discarded),
    ),
    check_discard,
    lambda facts, *_: has_first_discarded(facts),
    initial_entries=SHORT_LOG,
    disk_kinds=("initial",),
)
BALLOTS = Scenario((run_one_ballot("a"), run_one_ballot("b")), check_agreement, have_all_decided)
FIRST_ROUND = replace(BALLOTS, programs=(run_first_round("a"), run_one_ballot("b")))
LEASE = Scenario(
    (hold_lease(should_release=False), run_first_round("a", LAGGING_LOG[-1])),
    check_lag,
    lambda facts, *_: "deadline_seconds" in facts[0],
    initial_entries=LAGGING_LOG,
    disk_kinds=("initial",),
)
# One tick ends a lease of half the longest duration, and only such a lease.
SHORTENED_LEASE = replace(
    LEASE,
    programs=(
        change_lease_duration(LEASE_SECONDS, LEASE_SECONDS / 2),
        replace(LEASE.programs[1], can_start=lambda facts: "is_changing" in facts[0]),
    ),
    restart_count=0,
    tick_count=1,
    is_goal=lambda facts, *_: bool(facts[1].get("chosen")),
)
RESTARTED_LEASE = replace(
    LEASE,
    programs=(
        LEASE.programs[0],
        replace(LEASE.programs[1], can_start=lambda facts: "deadline_seconds" in facts[0]),
    ),
    restarts_together=True,
)
SCENARIOS = {
    "first_round_against_ballot": replace(FIRST_ROUND, disk_kinds=("initial",)),
    "two_ballots": replace(BALLOTS, restart_count=0),
    "takeover": replace(
        BALLOTS, programs=(run_first_round("old"), Program(take_over)), restart_count=0
    ),
    "durability": replace(
        BALLOTS,
        programs=(run_first_round("a"), replace(run_one_ballot("b"), can_start=has_first_chosen)),
    ),
    "cluster_restart": replace(
        BALLOTS,
        programs=(run_first_round("a"), Program(read_head, has_first_chosen)),
        check=check_read,
        restarts_together=True,
        disk_kinds=("empty",),
    ),
    "read_after_append": replace(
        BALLOTS,
        programs=(run_first_round("a"), Program(read_head, has_first_chosen)),
        check=check_read,
    ),
    "read_during_append": replace(
        BALLOTS,
        programs=(run_first_round("a"), Program(read_head), run_one_ballot("b")),
        restart_count=0,
    ),
    "epoch_uniqueness": Scenario(
        (Program(acquire_epoch), Program(acquire_epoch)),
        check_epochs,
        lambda facts, *_: all("epoch" in fact for fact in facts),
        disk_kinds=("initial",),
    ),
    "fencing": Scenario(
        (
            Program(acquire_epoch),
            replace(run_first_round("old"), can_start=lambda facts: "epoch" in facts[0]),
        ),
        check_fencing,
        lambda facts, replicas, _: "chosen" in facts[1] and has_recovered(replicas),
    ),
    "failure_is_final": Scenario(
        (Program(append_as_old_publisher), Program(take_over)),
        check_agreement,
        lambda facts, *_: "failed" in facts[0],
        restart_count=0,
    ),
    "content_before_entry": Scenario(
        (run_first_round("a"), run_one_ballot("b")),
        check_content,
        lambda facts, *_: facts[1].get("chosen") is not None,
        restart_count=0,
        has_content=lambda index, entry: index == 0 or entry.request_id == "b",
    ),
    "restore_during_append": Scenario(
        (
            run_first_round("a"),
            replace(run_first_round("b", create_entry(None, "a")), can_start=has_first_chosen),
        ),
        check_restored_content,
        lambda facts, replicas, _: "chosen" in facts[1] and has_recovered(replicas),
        disk_kinds=("initial",),
        restarts_together=True,
        restores_backup=True,
    ),
    "undeclared_restore": Scenario(
        (run_first_round("a"), Program(read_head, has_first_chosen)),
        check_read,
        lambda facts, replicas, _: has_first_chosen(facts) and replicas[0].is_disk_copied,
        disk_kinds=("initial",),
        restarts_together=True,
        restores_backup=True,
        has_birth_times=True,
    ),
    "revocation": Scenario(
        (
            Program(revoke_first_version),
            Program(read_revocations, lambda facts: "is_revoked" in facts[0]),
        ),
        check_revocation,
        lambda facts, replicas, _: "revoked_count" in facts[1] and has_recovered(replicas),
        initial_entries=create_log(2),
    ),
    "discard": replace(DISCARD, restart_count=0),
    "rollback_after_revocation": replace(
        DISCARD,
        programs=(
            Program(revoke_and_discard),
            replace(run_rollback("c"), can_start=has_first_discarded),
        ),
        check=lambda _, replicas, __: (
            "an origin has accepted a rollback after its revocation"
            if any(replica.acceptor.accepted for replica in replicas)
            else None
        ),
        is_goal=lambda facts, *_: "failed" in facts[1],
        restart_count=0,
    ),
    "lease_and_restart": LEASE,
    "lease_and_paged_recovery": replace(
        RESTARTED_LEASE,
        check=check_paged_recovery,
        is_goal=lambda facts, replicas, _: "chosen" in facts[1] and has_recovered(replicas),
        restarts_together=False,
        disk_kinds=("empty",),
        page_entry_count=3,
    ),
    "lease_and_cluster_restart": replace(RESTARTED_LEASE, disk_kinds=("current",), tick_count=1),
    # In these two, origin 0 returns with an outdated table.
    "lease_and_clean_restart": replace(RESTARTED_LEASE, clean_stop_indexes=(0, 1, 2)),
    "lease_and_one_crash": replace(RESTARTED_LEASE, clean_stop_indexes=(0, 2)),
    "lease_expiry": replace(
        LEASE,
        restart_count=0,
        tick_count=2,
        is_goal=lambda facts, *_: "deadline_seconds" in facts[0] and bool(facts[1].get("chosen")),
    ),
    "lease_release": replace(
        LEASE, programs=(hold_lease(should_release=True), LEASE.programs[1]), restart_count=0
    ),
    "lease_shortens": SHORTENED_LEASE,
    "lease_lengthens": replace(
        SHORTENED_LEASE,
        programs=(
            change_lease_duration(LEASE_SECONDS / 2, LEASE_SECONDS),
            SHORTENED_LEASE.programs[1],
        ),
    ),
}
LONG_SCENARIOS = {
    "discard_and_restart": DISCARD,
    "lease_shortens_and_restart": replace(SHORTENED_LEASE, restart_count=1),
    "two_ballots_and_restart": BALLOTS,
    "first_round_and_two_restarts": replace(FIRST_ROUND, restart_count=2, disk_kinds=("initial",)),
    "takeover_and_restart": replace(SCENARIOS["takeover"], restart_count=1),
    "lease_expiry_and_restart": replace(LEASE, tick_count=2),
}
