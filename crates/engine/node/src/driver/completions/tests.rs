//! A scripted validator on the protocol clock, with a real store and event log.

use crate::driver::Driver;
use crate::process::Process;
use crate::{clock::Clock, *};
use rustix::event::{PollFd, PollFlags};
use slotsim_backend::KeySet;
use slotsim_clock::ClockTable;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_store::Store;
use slotsim_types::*;
use std::{net::TcpListener, sync::Arc};

const SCENARIO: &str = "validators.count = 16\nbuilders.count = 1";
const EARLIER_EVENT: Event = Event::DeletionOverdue;

/// Has saved slot 1 once a flush has completed.
#[derive(Default)]
struct ScriptedNode {
    start_outputs: Vec<Output>,
    flush_outputs: Vec<Output>,
    status: Status,
}

impl Node for ScriptedNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        context.outputs.append(&mut self.start_outputs);
        if matches!(input, Input::Flushed) {
            context.outputs.append(&mut self.flush_outputs);
            (self.status.saved_slot, self.status.is_caught_up) = (Slot(1), true);
        }
    }

    fn get_status(&self) -> Status {
        self.status
    }
}

/// Starts `node` as validator `id`, calls `run_steps` on a new thread, and returns the contents of the event log.
fn run_validator(id: u32, node: ScriptedNode, run_steps: impl FnOnce(&mut Driver) + Send) -> Vec<LogItem> {
    let directory = tempfile::tempdir().unwrap();
    let [genesis, secrets, data_directory, event_log] =
        ["genesis", "secrets", "data", "events"].map(|name| directory.path().join(name));
    let (genesis_cache, clock_table, audited_slot_file, api_address) = Default::default();
    let arguments = NodeArguments {
        id,
        genesis,
        genesis_cache,
        clock_table,
        audited_slot_file,
        api_address,
        secrets,
        data_directory,
        event_log,
    };
    let run_driver = || {
        let clock = Clock::Protocol(Arc::new(ClockTable::create().unwrap()));
        let (mut process, store) = create_process(&arguments, &clock);
        let mut driver = Driver::new(&mut process, clock, store);
        driver.node = Box::new(node);
        driver.start_node(None, ProtocolTime::ZERO).unwrap();
        run_steps(&mut driver);
    };
    std::thread::scope(|scope| _ = scope.spawn(run_driver));
    let entries = EventLogReader::new(arguments.event_log).read_entries(usize::MAX).unwrap();
    entries.into_iter().map(|entry| entry.item).collect()
}

fn create_process(arguments: &NodeArguments, clock: &Clock) -> (Process, Store) {
    let scenario = Scenario::parse("test", SCENARIO, &Overrides::default(), &["view-merge"]).unwrap();
    let config = Arc::new(scenario.create_config(Digest([1; 32])));
    let KeySet { public_keys, secret_keys } = KeySet::generate(&config).unwrap();
    let signing_keys = secret_keys.into_iter().nth(arguments.id as usize).unwrap();
    let secrets = Secrets { signing_keys, transport_key: TransportKey::generate().unwrap() };
    let (store, _) = Store::open(&arguments.data_directory, config.clone(), NodeId(arguments.id)).unwrap();
    let genesis = Genesis { config, scenario: SCENARIO.into(), public_keys, addresses: Vec::new() };
    let (genesis, listener) = (DecodedGenesis::decode(genesis).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    (Process::create(arguments, (genesis, secrets), listener, store.get_reader(), clock).unwrap(), store)
}

/// Makes every later `fdatasync` of the calling thread fail with `EIO`.
fn inject_sync_failure() {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};
    let instructions = [
        (BPF_LD | BPF_ABS, 0, std::mem::offset_of!(libc::seccomp_data, nr) as u32),
        (BPF_JMP | BPF_JEQ, 1, libc::SYS_fdatasync as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EIO as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let mut filter = instructions.map(|(code, jf, k)| libc::sock_filter { code: code as u16, jt: 0, jf, k });
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: `program` and `filter` outlive the call, in which the kernel copies them.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &raw const program), 0);
    }
}

fn create_view_report() -> Output {
    Output::Report(Event::ViewFrozen(FrozenView {
        block: BlockRef::default(),
        view: View::Timely,
        block_received_at: NodeTime::ZERO,
        payload_received_at: Some(NodeTime::ZERO),
        proof_received_at: Some(NodeTime::ZERO),
        has_invalid_proof: false,
    }))
}

#[test]
fn flush_releases_messages_status_and_events_only_if_fdatasync_succeeds() {
    // The larger count fills several frames of the event log.
    for (is_failing, event_count) in [(false, 1), (true, 1), (true, 50_000)] {
        let write = Output::Write(Write::Safety(SafetyState::default()));
        let message = Output::Send { to: NodeId(2), message: Message::ProofSuffix(BlockRef::default()) };
        let node = ScriptedNode {
            start_outputs: vec![Output::Report(EARLIER_EVENT), write, Output::Flush],
            flush_outputs: std::iter::repeat_with(create_view_report).take(event_count).chain([message]).collect(),
            ..Default::default()
        };
        let items = run_validator(1, node, |driver| {
            if is_failing {
                inject_sync_failure();
            }
            let result = driver.complete_flush(ProtocolTime::MAX, |driver| {
                assert_eq!([driver.node.get_status(), driver.published_status].map(|it| it.saved_slot.0), [1, 0]);
                Ok(())
            });
            assert_eq!(matches!(result, Err(NodeError::Disk(_))), is_failing);
            assert_eq!(driver.release_effects().unwrap().len(), usize::from(!is_failing));
            assert_eq!(driver.published_status.saved_slot.0, u64::from(!is_failing));
        });
        match (is_failing, event_count) {
            (false, _) => assert_eq!(items.len(), 3, "{items:?}"),
            (true, 1) => assert_eq!(items, [LogItem::Event(EARLIER_EVENT)]),
            (true, _) => assert!(items.iter().all(|item| *item == LogItem::Event(EARLIER_EVENT))),
        }
    }
}

#[test]
fn every_second_of_16_validators_syncs_its_event_log_with_a_frozen_view() {
    for (id, report, is_synced) in [
        (0, create_view_report(), true),
        (1, create_view_report(), false),
        (14, create_view_report(), true),
        (0, Output::Report(EARLIER_EVENT), false),
    ] {
        let items = run_validator(id, ScriptedNode { start_outputs: vec![report], ..Default::default() }, |driver| {
            inject_sync_failure();
            assert_eq!(driver.release_effects().is_err(), is_synced, "validator {id}");
        });
        assert_eq!(items.len(), 1, "the write must precede the sync");
    }
}

#[test]
fn client_notification_outlasts_the_wait_for_a_proof() {
    let start_outputs = vec![Output::Prove { block: BlockRef::default(), cpu_time: MILLISECOND }];
    run_validator(1, ScriptedNode { start_outputs, ..Default::default() }, |driver| {
        let notifier = driver.process.notifier.clone();
        let poll_notifier =
            |should_block| sys::poll_descriptors(&mut [PollFd::new(&*notifier, PollFlags::IN)], should_block).unwrap();
        // The prover's only thread notifies first, and then a client.
        assert_eq!(poll_notifier(true), [true]);
        notifier.set_readable();
        driver.wait_for_proof(|| Ok(())).unwrap();
        assert_eq!(poll_notifier(false), [true]);
    });
}

#[test]
fn deadline_holds_the_gate_only_until_its_slot_has_a_vote_certificate() {
    let due = ProtocolTime::ZERO + 900 * MILLISECOND;
    let timer = Output::SetTimer { at: due.to_node_time(0), timer: Timer::Deadline(Slot(2)) };
    run_validator(1, ScriptedNode { start_outputs: vec![timer, Output::Flush], ..Default::default() }, |driver| {
        let deadline = driver.queue.get_next_time();
        assert!(deadline < ProtocolTime::MAX);
        assert_eq!(driver.get_active_time(), deadline);
        driver.complete_flush(ProtocolTime::MAX, |_| Ok(())).unwrap();
        driver.release_effects().unwrap();
        assert_eq!((driver.queue.get_next_time(), driver.get_active_time()), (deadline, ProtocolTime::MAX));
    });
}
