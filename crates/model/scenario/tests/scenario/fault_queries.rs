//! Queries of the fault schedule that only the live engine makes.

use slotsim_scenario::{FaultChange, FaultKind, Overrides, Scenario};
use slotsim_types::{MILLISECOND, Nanos, NodeId, ProtocolTime, SECOND};

#[test]
fn sources_exclude_validators_that_are_stopped_cut_off_or_lying() {
    for (fault, expected) in [
        ("kind = 'crash', validators = '1-2'", vec![0, 3]),
        ("kind = 'pause', validators = '3'", vec![0, 1, 2]),
        ("kind = 'false-sync', validators = '0-1'", vec![0, 2, 3]),
        ("kind = 'partition', groups = [{ validators = '0-1' }]", vec![0, 1]),
        ("kind = 'partition', groups = [{ validators = '0-1' }], one_way = true", vec![0, 1]),
        ("kind = 'partition', groups = [{ validators = '2-3' }], one_way = true", vec![0, 1]),
        ("kind = 'loss', groups = [{ validators = '2' }], amount = '100%'", vec![0, 1, 3]),
        ("kind = 'loss', groups = [{ validators = '2' }], amount = '90%'", vec![0, 1, 2, 3]),
    ] {
        let text = format!("slots = 10\nvalidators.count = 4\nfaults = [{{ {fault}, slots = '2' }}]");
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        let list_sources = |seconds: i64| -> Vec<u32> {
            let sources =
                scenario.get_fault_schedule().list_shard_sources(NodeId(0), ProtocolTime::from_nanos(seconds * SECOND));
            sources.iter().map(|validator| validator.0).collect()
        };
        assert_eq!([3, 4].map(list_sources), [expected, vec![0, 1, 2, 3]], "{fault}");
    }
}

#[test]
fn command_waits_for_the_fastest_clock_and_for_the_lookahead_of_its_kind() {
    let text = "slots = 10\nfaults = [{ kind = 'clock-offset', builders = '0', slots = '2', amount = '300ms' }]";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let get_delay = |(kind, seconds): (_, Nanos)| {
        let (schedule, change) = (scenario.get_fault_schedule(), FaultChange::End(kind));
        (schedule.get_command_lookahead(&change)
            + schedule.get_clock_lead(&change, ProtocolTime::from_nanos(seconds * SECOND)))
            / MILLISECOND
    };
    let commands = [(FaultKind::OmitProof, 1), (FaultKind::OmitProof, 3), (FaultKind::Equivocate, 1)];
    // The default skew adds 2 ms.
    assert_eq!(commands.map(get_delay), [122, 422, 1202]);
}

#[test]
fn clock_lead_has_no_limit_and_outlasts_the_offset() {
    let text = "slots = 99\nfaults = [{ kind = 'clock-offset', builders = '0', slots = '5-9', amount = '60s' }]";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let get_lead = |kind, seconds: Nanos| {
        scenario
            .get_fault_schedule()
            .get_clock_lead(&FaultChange::End(kind), ProtocolTime::from_nanos(seconds * SECOND))
            / SECOND
    };
    // The offset applies from 6 s to 12 s.
    let leads = [5, 6, 11, 22, 71, 80].map(|seconds| get_lead(FaultKind::OmitProof, seconds));
    assert_eq!(leads, [0, 60, 60, 50, 1, 0]);
    assert_eq!([FaultKind::ClockOffset, FaultKind::Equivocate].map(|kind| get_lead(kind, 11)), [0, 0]);
}
