"""P3 from one leader of a replica to the next, whichever leader the origins name."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from weightcast.errors import ProtocolError, RequestRefusedError
from weightcast.format.partition import Partition
from weightcast.replica.leader import Leader
from weightcast.replica.link import Rejection
from weightcast.replica.member import Member, Membership
from weightcast.versions.admission import AdmissionRecord

MEMBERSHIP = Membership("a", Partition(1, 2), "leader:1")


def create_versions(**record_fields):
    versions = MagicMock()
    versions.read_admission_record.return_value = AdmissionRecord(replica="a", **record_fields)
    return versions


def create_leader(head_version):
    return Leader(create_versions(partition=Partition(0, 2), head_version=head_version), 4.0)


def create_member():
    return Member(create_versions(), MagicMock(), 4.0, lambda: None)


def list_admitted_versions(leader, member, member_version, candidates=(1, 2, 3)):
    """Link `member`, whose host's floor is `member_version`, and try each of `candidates`."""
    record = AdmissionRecord(floor_version=member_version)
    member._versions.read_admission_record.return_value = record
    member.link_error = "the link was closed"
    member._handle_message(leader.create_state())
    link = MagicMock(close_cause="")
    leader.members.clear()
    leader.update_member(link, member._update_state(MEMBERSHIP))
    versions = []
    for version in candidates:
        try:
            leader.check_version_order(version, [SimpleNamespace(state=link.state)])
            versions.append(version)
        except RequestRefusedError:
            pass
    member._handle_message(leader.create_state())
    return versions


async def test_new_leader_needs_the_version_of_the_members_host_but_not_the_head():
    member = create_member()
    assert list_admitted_versions(create_leader(1), member, 1) == [1, 2, 3]
    assert list_admitted_versions(create_leader(3), member, 2) == [2, 3]


async def test_member_that_reconnects_counts_what_its_hosts_other_worker_has_served():
    leader, member = create_leader(1), create_member()
    assert list_admitted_versions(leader, member, 1) == [1, 2, 3]
    assert list_admitted_versions(create_leader(2), create_member(), 2) == [2, 3]
    assert list_admitted_versions(leader, member, 2) == [2, 3]


async def test_leader_that_has_admitted_nothing_does_not_count_as_an_earlier_group():
    member = create_member()
    for _ in range(2):
        assert list_admitted_versions(create_leader(3), member, 1, candidates=[1]) == []


async def test_former_leader_does_not_return_to_its_version_after_another_has_led():
    leader, member = create_leader(1), create_member()
    assert list_admitted_versions(leader, member, 1) == [1, 2, 3]
    assert list_admitted_versions(create_leader(2), member, 2) == [2, 3]
    assert list_admitted_versions(leader, member, 2) == [2, 3]


async def test_restarted_member_serves_with_its_leader_while_no_host_has_the_head():
    leader = create_leader(1)
    assert list_admitted_versions(leader, create_member(), 1) == [1, 2, 3]
    record = AdmissionRecord(replica="a", partition=Partition(0, 2), head_version=2)
    leader.versions.read_admission_record.return_value = record
    assert list_admitted_versions(leader, create_member(), 1) == [1, 2, 3]


@pytest.mark.parametrize("was_replaced", [False, True])
async def test_group_of_standbys_needs_the_head(was_replaced):
    member = create_member()
    if was_replaced:
        list_admitted_versions(create_leader(1), member, 1)
        with pytest.raises(ProtocolError):
            member._handle_message(Rejection("another process already serves partition 1"))
    assert list_admitted_versions(create_leader(3), member, 1) == [3]


async def test_member_whose_host_has_no_current_version_permits_none():
    leader, member = create_leader(1), create_member()
    assert list_admitted_versions(leader, member, 0) == []
    assert list_admitted_versions(leader, member, 2) == [2, 3]
