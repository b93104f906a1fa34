"""An explicit-state model checker that runs the production state machines of the log.

It visits every interleaving of: a request reaching one replica, with its reply delivered or lost;
a late or repeated copy of any earlier request; a round timing out with any subset of its replies;
a restart with the current, the initial or an empty disk; each step of recovery; and a clock tick.

Three reductions keep it small. A round ends as soon as it is complete. A confirmation round runs
at once, because a later one can only fail more often. A process ends when it has sent Commit.

Generators cannot be copied, so a process is rebuilt by replaying its replies, and identified by
its stack frames. States are interned and their transitions are cached.
"""

import copy
import enum
import functools
import types
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple
from unittest import mock

import msgspec

from weightcast.errors import NotReadyError
from weightcast.log import messages
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.log.messages import AcceptorState
from weightcast.log.recovery import Recovery
from weightcast.log.replica import DURABLE_REQUEST_TYPES, Replica
from weightcast.log.rounds import Backoff, Operation, Quorum, Round

LEASE_SECONDS = 1.0
TICK_SECONDS = 0.6
MUTATING_REQUEST_TYPES = (*DURABLE_REQUEST_TYPES, messages.AcquireLease, messages.ReleaseLease)
CACHED_METHOD_NAMES = (
    "handle_request",
    "deliver_without_reply",
    "resume_process",
    "is_round_complete",
    "restart_replica",
    "check_invariants",
)


class InvariantViolationError(AssertionError):
    pass


@dataclass
class Context:
    """What a process can see and report."""

    quorum: Quorum
    clock: Callable[[], float]
    facts: dict[str, Any] = field(default_factory=dict)
    get_live_facts: Callable[[], dict[str, Any]] = dict


@dataclass(frozen=True)
class Program:
    run: Callable[[Context], Operation[None]]
    can_start: Callable[[list[dict[str, Any]]], bool] = lambda _: True
    max_backoff_count: int = 0


@dataclass(frozen=True)
class Scenario:
    programs: tuple[Program, ...]
    # Receives the facts of each program, the replicas and the time; returns a violation or None.
    check: Callable[[list[dict[str, Any]], list[Replica], float], str | None]
    # The same arguments. Some state must satisfy it, or the scenario proves nothing.
    is_goal: Callable[[list[dict[str, Any]], list[Replica], float], bool]
    origin_count: int = 3
    initial_epoch: int = 1
    initial_entries: tuple[LogEntry, ...] = ()
    restart_count: int = 1
    disk_kinds: tuple[str, ...] = ("current", "initial", "empty")
    restarts_together: bool = False  # Whether a restart hits every replica at once.
    # Whether it also gives each one the initial disk, which has the weights of no later entry.
    restores_backup: bool = False
    has_birth_times: bool = False  # Whether a replica can tell that such a disk is a copy.
    # The replicas that save their leases when they stop. Their initial disk has an empty table.
    clean_stop_indexes: tuple[int, ...] = ()
    tick_count: int = 0
    page_entry_count: int = messages.MAX_PAGE_ENTRY_COUNT
    has_content: Callable[[int, LogEntry], bool] = lambda index, entry: True


def freeze(value: Any) -> Any:
    """Return a hashable value that is equal for equal states."""
    if value is None or isinstance(value, str | int | float | enum.Enum | range | type):
        return value
    if isinstance(value, types.GeneratorType):
        frame = value.gi_frame
        return frame and (frame.f_lasti, freeze(dict(frame.f_locals)), freeze(value.gi_yieldfrom))
    if isinstance(value, msgspec.Struct):
        return type(value), freeze(msgspec.structs.astuple(value))
    if isinstance(value, dict):
        return tuple((key, freeze(value[key])) for key in sorted(value))
    if isinstance(value, tuple | list):
        return tuple(map(freeze, value))
    if isinstance(value, set):
        return frozenset(map(freeze, value))
    if callable(value):
        return None
    return freeze(vars(value))


class Interner:
    def __init__(self) -> None:
        self.values: list[Any] = []
        self._ids: dict[Any, int] = {}

    def intern(self, value: Any, key: Any) -> int:
        identifier = self._ids.setdefault(key, len(self.values))
        if identifier == len(self.values):
            self.values.append(value)
        return identifier


class Process(NamedTuple):
    # A program index, or the replica index and the ID of the state that it recovers from.
    source: int | tuple[int, int]
    history: tuple[tuple[float, tuple[int, ...]], ...]  # The time and replies of each resumption.
    round: Round | None
    request_id: int
    sent_request_ids: tuple[int, ...]
    facts_id: int
    recovered_replica_id: int | None


# Per process: its ID and the reply ID from each replica. The first ones are recoveries.
Slots = tuple[tuple[int, tuple[int, ...]] | None, ...]
NO_REPLY = -1


class State(NamedTuple):
    replica_ids: tuple[int, ...]
    slots: Slots
    lost_indexes: frozenset[int]  # Replicas with an old or empty disk that have not recovered.
    restart_count: int
    tick_count: int


def replace_item(items: tuple[Any, ...], index: int, item: Any) -> tuple[Any, ...]:
    return (*items[:index], item, *items[index + 1 :])


class ModelChecker:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.origin_count = scenario.origin_count
        self.settings = ClusterSettings("cluster", LEASE_SECONDS, 900.0, scenario.origin_count)
        self.now_seconds = 0.0
        self.replicas, self.processes = Interner(), Interner()
        self.messages, self.facts = Interner(), Interner()
        self.no_replies = (NO_REPLY,) * self.origin_count
        self.has_reached_goal = False
        for name in CACHED_METHOD_NAMES:
            setattr(self, name, functools.cache(getattr(self, name)))
        self.initial_replica_ids = tuple(map(self._create_initial, range(self.origin_count)))

    def explore_states(self) -> int:
        """Search breadth-first, and return the state count or raise with a shortest trace."""
        slots = (None,) * (self.origin_count + len(self.scenario.programs))
        initial = State(self.initial_replica_ids, slots, frozenset(), 0, 0)
        parents: dict[State, State | None] = {initial: None}
        queue = deque([initial])
        while queue:
            state = queue.popleft()
            fact_ids = self._get_fact_ids(state)
            if violation := self.check_invariants(fact_ids, state.replica_ids, state.tick_count):
                raise InvariantViolationError(f"{violation}\n{self._format_trace(parents, state)}")
            for _, successor in self._get_successors(state):
                if successor not in parents:
                    parents[successor] = state
                    queue.append(successor)
        assert self.has_reached_goal, "no state satisfies is_goal"
        return len(parents)

    def create_incarnation(self, index: int, restart_number: int) -> str:
        return f"{index}.{restart_number}"

    def get_replies(self, state: State, index: int, request_id: int) -> list[tuple[int, int]]:
        """Return each possible pair of the replica's next state and its reply."""
        return [self.handle_request(state.replica_ids[index], request_id, state.tick_count)]

    def handle_request(self, replica_id: int, request_id: int, tick_count: int) -> tuple[int, int]:
        self.now_seconds = tick_count * TICK_SECONDS
        replica = copy.deepcopy(self.replicas.values[replica_id])
        try:
            with mock.patch.object(
                messages, "MAX_PAGE_ENTRY_COUNT", self.scenario.page_entry_count
            ):
                reply = replica.handle_request(self.messages.values[request_id])
        except NotReadyError:
            return replica_id, NO_REPLY
        return self._intern_replica(replica), self._intern_message(reply)

    def restart_replica(
        self, index: int, replica_id: int, disk_kind: str, number: int, tick_count: int
    ) -> int:
        self.now_seconds = tick_count * TICK_SECONDS
        stored_id = replica_id if disk_kind == "current" else self.initial_replica_ids[index]
        stored = self.replicas.values[stored_id]
        disk = (AcceptorState(), []) if disk_kind == "empty" else (stored.acceptor, stored.entries)
        has_leases = index in self.scenario.clean_stop_indexes and disk_kind != "empty"
        saved_leases = copy.deepcopy(stored).stop_voting() if has_leases else None
        return self._intern_replica(self._create_replica(index, number, *disk, saved_leases))

    def resume_process(
        self, source: Any, process_id: int | None, reply_ids: tuple[int, ...], tick_count: int
    ) -> int:
        history = () if process_id is None else self.processes.values[process_id].history
        history += ((tick_count * TICK_SECONDS, reply_ids),)
        context = Context(Quorum(self.settings), lambda: self.now_seconds)
        if isinstance(source, int):
            program, replica = self.scenario.programs[source], None
        else:
            replica = copy.deepcopy(self.replicas.values[source[1]])
            program = Program(lambda _: Recovery(replica, source[0]).recover_state())
        operation = program.run(context)
        action, backoff_count, sent_request_ids, has_returned = None, 0, set(), False
        for self.now_seconds, replayed_ids in history:
            try:
                action = operation.send(self._get_messages(replayed_ids) if action else None)
                while isinstance(action, Backoff):
                    backoff_count += 1
                    action = next(operation) if backoff_count <= program.max_backoff_count else None
            except StopIteration:
                action, has_returned = None, True
            if action is not None and isinstance(action.request, MUTATING_REQUEST_TYPES):
                sent_request_ids.add(self._intern_message(action.request))
                if isinstance(action.request, messages.Commit):
                    action = None
        facts = context.facts | context.get_live_facts()
        recovered_replica_id = None
        if replica is not None and has_returned:
            replica.is_active = True
            recovered_replica_id = self._intern_replica(replica)
        process = Process(
            source,
            history,
            action,
            self._intern_message(action.request) if action else NO_REPLY,
            tuple(sorted(sent_request_ids)),
            self.facts.intern(facts, freeze(facts)),
            recovered_replica_id,
        )
        stack = (freeze(operation), backoff_count) if action else None
        return self.processes.intern(process, (source, stack, process[3:]))

    def check_invariants(
        self, fact_ids: tuple[int, ...], replica_ids: tuple[int, ...], tick_count: int
    ) -> str | None:
        replicas = [self.replicas.values[replica_id] for replica_id in replica_ids]
        arguments = (self._get_facts(fact_ids), replicas, tick_count * TICK_SECONDS)
        self.has_reached_goal |= self.scenario.is_goal(*arguments)
        return self.scenario.check(*arguments)

    def _get_successors(self, state: State) -> Iterator[tuple[Any, State]]:
        for slot_index, slot in enumerate(state.slots):
            if slot is not None:
                yield from self._step_process(state, slot_index, *slot)
            elif (program_index := slot_index - self.origin_count) >= 0:
                facts = self._get_facts(self._get_fact_ids(state))
                if self.scenario.programs[program_index].can_start(facts):
                    started_id = self.resume_process(program_index, None, (), state.tick_count)
                    yield ("start", slot_index), self._install(state, slot_index, started_id)
        if state.tick_count < self.scenario.tick_count:
            yield ("tick",), state._replace(tick_count=state.tick_count + 1)
        if state.restart_count < self.scenario.restart_count:
            yield from self._restart_replicas(state)

    def _step_process(
        self, state: State, slot_index: int, process_id: int, reply_ids: tuple[int, ...]
    ) -> Iterator[tuple[Any, State]]:
        process: Process = self.processes.values[process_id]
        replica_ids, slots, *rest = state
        for index, request_id, next_ids in self.deliver_without_reply(
            process.sent_request_ids, replica_ids, state.tick_count
        ):
            yield ("lose reply", slot_index, index, request_id), State(next_ids, slots, *rest)
        if process.round is None:
            return
        for index in process.round.targets:
            if reply_ids[index] != NO_REPLY:
                continue
            for next_id, reply_id in self.get_replies(state, index, process.request_id):
                if reply_id == NO_REPLY:
                    continue
                next_ids = replace_item(replica_ids, index, next_id)
                next_reply_ids = replace_item(reply_ids, index, reply_id)
                next_slots = replace_item(slots, slot_index, (process_id, next_reply_ids))
                successor: State | None = State(next_ids, next_slots, *rest)
                if self.is_round_complete(process_id, next_reply_ids):
                    successor = self._end_round(successor, slot_index)
                if successor is not None:
                    yield ("deliver", slot_index, index, process.request_id), successor
        if successor := self._end_round(state, slot_index):
            yield ("time out", slot_index), successor

    def deliver_without_reply(
        self, request_ids: tuple[int, ...], replica_ids: tuple[int, ...], tick_count: int
    ) -> list[tuple[int, int, tuple[int, ...]]]:
        return [
            (index, request_id, replace_item(replica_ids, index, next_id))
            for request_id in request_ids
            for index, replica_id in enumerate(replica_ids)
            if (next_id := self.handle_request(replica_id, request_id, tick_count)[0]) != replica_id
        ]

    def is_round_complete(self, process_id: int, reply_ids: tuple[int, ...]) -> bool:
        action, replies = self.processes.values[process_id].round, self._get_messages(reply_ids)
        return len(replies) == len(action.targets) or action.is_complete(replies)

    def _end_round(self, state: State, slot_index: int) -> State | None:
        process_id, reply_ids = state.slots[slot_index]
        process: Process = self.processes.values[process_id]
        next_id = self.resume_process(process.source, process_id, reply_ids, state.tick_count)
        resumed: Process = self.processes.values[next_id]
        if resumed.round and isinstance(resumed.round.request, messages.ConfirmIncarnation):
            reply_ids = tuple(
                self.handle_request(replica_id, resumed.request_id, state.tick_count)[1]
                if index in resumed.round.targets
                else NO_REPLY
                for index, replica_id in enumerate(state.replica_ids)
            )
            next_id = self.resume_process(process.source, next_id, reply_ids, state.tick_count)
            resumed = self.processes.values[next_id]
        is_stopped = resumed.round is None and resumed.recovered_replica_id is None
        if is_stopped and resumed.facts_id == process.facts_id:
            return None  # The same as a process that is never scheduled again.
        return self._install(state, slot_index, next_id)

    def _get_messages(self, reply_ids: tuple[int, ...]) -> dict[int, Any]:
        return {i: self.messages.values[r] for i, r in enumerate(reply_ids) if r != NO_REPLY}

    def _install(self, state: State, slot_index: int, process_id: int) -> State:
        recovered_id = self.processes.values[process_id].recovered_replica_id
        if recovered_id is None:
            slot = (process_id, self.no_replies)
            return state._replace(slots=replace_item(state.slots, slot_index, slot))
        return state._replace(
            replica_ids=replace_item(state.replica_ids, slot_index, recovered_id),
            slots=replace_item(state.slots, slot_index, None),
            lost_indexes=state.lost_indexes - {slot_index},
        )

    def _restart_replicas(self, state: State) -> Iterator[tuple[Any, State]]:
        number = state.restart_count + 1
        indexes = range(self.origin_count)
        # Scenarios with restarts are symmetric, so restart k need only hit the first k replicas.
        for chosen_index in indexes[:number]:
            for disk_kind in self.scenario.disk_kinds:
                lost_indexes = state.lost_indexes
                if disk_kind != "current":
                    lost_indexes |= {chosen_index}
                if len(lost_indexes) > self.origin_count // 2:
                    continue
                successor = state._replace(lost_indexes=lost_indexes, restart_count=number)
                for index in indexes if self.scenario.restarts_together else [chosen_index]:
                    is_affected = index == chosen_index or self.scenario.restores_backup
                    kind = disk_kind if is_affected else "current"
                    replica_id = self.restart_replica(
                        index, state.replica_ids[index], kind, number, state.tick_count
                    )
                    replica_ids = replace_item(successor.replica_ids, index, replica_id)
                    process_id = self.resume_process(
                        (index, replica_id), None, (), state.tick_count
                    )
                    successor = successor._replace(replica_ids=replica_ids)
                    successor = self._install(successor, index, process_id)
                yield (f"restart with {disk_kind} disk", chosen_index), successor

    def _create_replica(
        self,
        index: int,
        restart_number: int,
        acceptor: AcceptorState,
        entries: list[LogEntry],
        saved_leases: tuple[messages.LeaseRecord, ...] | None = None,
    ) -> Replica:
        is_restored = self.scenario.restores_backup and restart_number > 0
        return Replica(
            self.origin_count,
            self.create_incarnation(index, restart_number),
            acceptor,
            entries,
            lambda: self.now_seconds,
            lambda entry: not is_restored and self.scenario.has_content(index, entry),
            saved_leases=saved_leases,
            birth_time_ns=1 + is_restored if self.scenario.has_birth_times else 0,
        )

    def _create_initial(self, index: int) -> int:
        acceptor = AcceptorState(self.settings, self.scenario.initial_epoch)
        replica = self._create_replica(index, 0, acceptor, list(self.scenario.initial_entries))
        replica.merge_states(self.settings, [], has_every_lease=True)
        replica.is_active = True
        return self._intern_replica(replica)

    def _intern_replica(self, replica: Replica) -> int:
        return self.replicas.intern(replica, freeze(replica))

    def _intern_message(self, message: msgspec.Struct | None) -> int:
        return NO_REPLY if message is None else self.messages.intern(message, freeze(message))

    def _get_fact_ids(self, state: State) -> tuple[int, ...]:
        slots = state.slots[self.origin_count :]
        return tuple(self.processes.values[slot[0]].facts_id if slot else -1 for slot in slots)

    def _get_facts(self, fact_ids: tuple[int, ...]) -> list[dict[str, Any]]:
        return [self.facts.values[fact_id] if fact_id >= 0 else {} for fact_id in fact_ids]

    def _format_trace(self, parents: dict[State, State | None], state: State) -> str:
        lines = []
        while (parent := parents[state]) is not None:
            label = next(label for label, child in self._get_successors(parent) if child == state)
            words = [label[0]]
            if len(label) > 1:
                program_index = label[1] - self.origin_count
                words.append(
                    f"program{program_index}" if program_index >= 0 else f"origin{label[1]}"
                )
            if len(label) > 2:
                words += [f"-> origin{label[2]}", type(self.messages.values[label[3]]).__name__]
            lines.append(" ".join(words))
            state = parent
        return "\n".join(reversed(lines))
