//! A validator's process with a real store and event log, and failures of its system calls.

use crate::{clock::Clock, process::Process, *};
use slotsim_backend::KeySet;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_store::Store;
use slotsim_types::*;
use std::{net::TcpListener, path::Path, sync::Arc};

const SCENARIO: &str = r#"
validators.count = 16
builders.count = 1
faults = [
    { kind = "disk-full", validators = "1", slots = "5" },
    { kind = "clock-offset", validators = "9", slots = "5-9", amount = "60s" },
]
"#;

pub fn create_arguments(directory: &Path, id: u32) -> NodeArguments {
    let [genesis, secrets, data_directory, event_log] =
        ["genesis", "secrets", "data", "events"].map(|name| directory.join(name));
    let (genesis_cache, clock_table, audited_slot_file, api_address) = Default::default();
    NodeArguments {
        publication_table: None,
        flush_record_table: None,
        journal_table: None,
        generation: None,
        is_replay: false,
        has_temporary_files: false,
        input_log: None,
        id,
        genesis,
        genesis_cache,
        clock_table,
        audited_slot_file,
        flush_position_file: Some(directory.join("host-flush-position")),
        api_address,
        secrets,
        data_directory,
        event_log,
    }
}

pub fn create_process(arguments: &NodeArguments, clock: &Clock) -> (Process, Store) {
    let scenario = Scenario::parse("test", SCENARIO, &Overrides::default(), &["view-merge"]).unwrap();
    let (config, node) = (Arc::new(scenario.create_config(Digest([1; 32]))), NodeId(arguments.id));
    let KeySet { public_keys, secret_keys } = KeySet::generate(&config).unwrap();
    let signing_keys = secret_keys.into_iter().nth(node.as_usize()).unwrap();
    let secrets = Secrets { signing_keys, transport_key: TransportKey::generate().unwrap() };
    let paths = arguments.get_external_store_paths();
    let (store, _) = Store::open_audited(&arguments.data_directory, config.clone(), node, paths).unwrap();
    let genesis =
        Genesis { config, scenario: SCENARIO.into(), calibrated_scenario: None, public_keys, addresses: Vec::new() };
    let (genesis, listener) = (DecodedGenesis::decode(genesis).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    (
        Process::create(
            arguments,
            (crate::CommonTables::new(genesis, node).unwrap(), secrets),
            listener,
            store.get_reader(),
            None,
            clock,
        )
        .unwrap(),
        store,
    )
}

/// Makes every later `fdatasync` of the calling thread fail with `EIO`.
pub fn inject_sync_failure() {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};
    install_filter([
        (BPF_LD | BPF_ABS, 0, std::mem::offset_of!(libc::seccomp_data, nr) as u32),
        (BPF_JMP | BPF_JEQ, 1, libc::SYS_fdatasync as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EIO as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ]);
}

/// Makes every later `read` of the calling thread fail with `EIO`, and every `pread` from `start` to before `end`.
pub fn inject_read_failure(start: u32, end: u32) {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET};
    install_filter([
        (BPF_LD | BPF_ABS, 0, std::mem::offset_of!(libc::seccomp_data, nr) as u32),
        (BPF_JMP | BPF_JEQ, 1, libc::SYS_read as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EIO as u32),
        (BPF_JMP | BPF_JEQ, 3, libc::SYS_pread64 as u32),
        (BPF_LD | BPF_ABS, 0, (std::mem::offset_of!(libc::seccomp_data, args) + 3 * size_of::<u64>()) as u32),
        (BPF_JMP | BPF_JGE, 1, start),
        (BPF_JMP | BPF_JGE, 1, end),
        (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EIO as u32),
    ]);
}

/// Each instruction has its code, the jump if its condition is false, and its operand.
fn install_filter<const LENGTH: usize>(instructions: [(u32, u8, u32); LENGTH]) {
    let mut filter = instructions.map(|(code, jf, k)| libc::sock_filter { code: code as u16, jt: 0, jf, k });
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: `program` and `filter` outlive the call, in which the kernel copies them.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &raw const program), 0);
    }
}

pub fn create_view_event(slot: Slot) -> Event {
    Event::ViewFrozen(FrozenView {
        block: BlockRef { slot, ..BlockRef::default() },
        view: View::Timely,
        block_received_at: NodeTime::ZERO,
        payload_received_at: Some(NodeTime::ZERO),
        proof_received_at: Some(NodeTime::ZERO),
        has_invalid_proof: false,
    })
}
