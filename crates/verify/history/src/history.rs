//! The history file: one JSON [`Entry`] a line, in the order in which the responses arrived.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
};

/// Version 1 has neither `custody_retention_slots` nor checkpoints. Before version 3, an acknowledged transfer was not durable.
/// Version 4 adds `has_only_records` and `shard_counts`, and has the stakes as strings.
pub const FORMAT_VERSION: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl std::fmt::Display for Digest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..8]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Proven,
    Noop,
    Empty,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub slot: u64,
    pub outcome: Outcome,
    pub block_id: Option<Digest>,
    pub parent_id: Option<Digest>,
    pub builder: Option<u32>,
    pub payload_commitment: Option<Digest>,
    pub pre_state: Digest,
    pub post_state: Digest,
}

/// In JSON it is a number or a decimal string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "serde_json::Value", into = "String")]
pub struct Stake(pub u128);

impl TryFrom<serde_json::Value> for Stake {
    type Error = String;

    fn try_from(value: serde_json::Value) -> Result<Stake, String> {
        let stake = value.as_u64().map(u128::from).or_else(|| value.as_str()?.parse().ok());
        // Sums and products of such stakes cannot overflow.
        stake.filter(|&stake| stake < 1 << 112).map(Stake).ok_or_else(|| format!("{value} is not a stake below 2^112"))
    }
}

impl From<Stake> for String {
    fn from(stake: Stake) -> String {
        stake.0.to_string()
    }
}

/// The fields of `/v1/genesis`, without the public keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub chain_id: Digest,
    pub block_id: Digest,
    pub state_root: Digest,
    pub validator_count: u32,
    pub builder_count: u32,
    pub slot_duration_ns: u64,
    pub chunk_bytes: u32,
    /// Without it, each validator has a stake of 1.
    pub stakes: Option<Vec<Stake>>,
    /// Without it, each unit of stake is a shard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_counts: Option<Vec<u32>>,
    /// A genesis without these two has the default code.
    pub data_shard_count: Option<u32>,
    pub custody_count: Option<u32>,
    pub custody_retention_slots: Option<u64>,
    /// The only server is the coordinator of a run in segments, which has no payloads and takes no transfers.
    #[serde(default)]
    pub has_only_records: bool,
}

impl Genesis {
    pub fn count_servers(&self) -> u32 {
        if self.has_only_records { 1 } else { self.validator_count + self.builder_count }
    }

    pub fn list_stakes(&self) -> Vec<u128> {
        match &self.stakes {
            Some(stakes) => stakes.iter().map(|stake| stake.0).collect(),
            None => vec![1; self.validator_count as usize],
        }
    }

    pub fn list_shard_counts(&self) -> Vec<usize> {
        match &self.shard_counts {
            Some(counts) => counts.iter().map(|&count| count as usize).collect(),
            None => self.list_stakes().into_iter().map(|stake| stake as usize).collect(),
        }
    }

    /// Returns whether the payload of `slot` has expired once `saved_slot` is saved.
    pub fn is_expired(&self, slot: u64, saved_slot: u64) -> bool {
        self.custody_retention_slots.is_some_and(|slot_count| slot.saturating_add(slot_count) < saved_slot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transfer {
    pub from: u32,
    pub to: u32,
    pub amount: u64,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Status,
    Latest,
    Record {
        slot: u64,
    },
    Range {
        from: u64,
        limit: u64,
    },
    /// One event of a stream, or the failure to open it. `last_event_id` is the last slot that the client had.
    Event {
        last_event_id: u64,
    },
    Payload {
        slot: u64,
    },
    /// One of many simultaneous payload requests. Its times are those of the whole burst.
    Burst {
        slot: u64,
    },
    Proof {
        slot: u64,
    },
    Certificate {
        slot: u64,
    },
    Submit(Transfer),
    Receipt(Transfer),
    Account {
        id: u32,
    },
    /// A request that the node must reject with one of `expected_statuses`.
    Malformed {
        name: String,
        expected_statuses: Vec<u16>,
    },
}

impl Request {
    /// Returns the name under which latencies are reported.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Request::Status => "status",
            Request::Latest | Request::Record { .. } | Request::Range { .. } => "records",
            Request::Event { .. } => "event",
            Request::Payload { .. } => "payload",
            Request::Burst { .. } => "burst",
            Request::Proof { .. } | Request::Certificate { .. } => "certificate",
            Request::Submit(_) | Request::Receipt(_) | Request::Account { .. } => "transfer",
            Request::Malformed { .. } => "malformed",
        }
    }
}

impl Response {
    /// Returns the saved slot of a status in which the node is caught up.
    pub fn get_caught_up_slot(&self) -> Option<u64> {
        match *self {
            Response::Status { is_caught_up, ready, saved_slot, .. } if is_caught_up || ready => Some(saved_slot),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    Status {
        /// Absent from histories of version 0.2.0, in which `ready` had this meaning. `ready` implies it.
        #[serde(default)]
        is_caught_up: bool,
        ready: bool,
        slot: u64,
        /// Absent from histories of version 0.2.0.
        #[serde(default)]
        run_time_ms: Option<u64>,
        saved_slot: u64,
    },
    /// For a proof or certificate: the record, after its verification.
    Records(Vec<Record>),
    /// The client computed `commitment` from the bytes.
    Payload {
        length: usize,
        commitment: Digest,
    },
    /// `slot` is `None` while the transfer is pending.
    Receipt {
        slot: Option<u64>,
    },
    Account {
        balance: u64,
        nonce: u64,
        slot: u64,
    },
    /// An HTTP status that is not a success, or any status of a malformed request.
    Error {
        status: u16,
        code: String,
        message: String,
    },
    /// A success whose body does not parse or verify, or a download that a running node has not ended in time.
    Invalid(String),
    /// The connection failed, as it does when a node is down.
    Disconnected,
    TimedOut,
}

/// One request and its response. Times are microseconds since the Unix epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    pub client: u32,
    /// The index in `endpoints.json`.
    pub node: u32,
    pub start_us: u64,
    pub end_us: u64,
    pub request: Request,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// Starts each recording. A history that spans a `resume` has several.
    Session {
        format_version: u32,
        genesis: Genesis,
    },
    Operation(Operation),
    /// The client's own execution of a proven payload, with the client transfers that it executed.
    Execution {
        slot: u64,
        post_state: Digest,
        transfers: Vec<Transfer>,
    },
    /// From here on every node is asked for its records up to `slot`, and every proven payload is fetched again.
    FinalAudit {
        slot: u64,
    },
    /// The client's state after `slot`. The next session continues from it, because earlier payloads may have expired.
    Checkpoint {
        slot: u64,
        #[serde(with = "hex")]
        snapshot: Vec<u8>,
    },
}

/// Reads a history. A line that a killed recorder left incomplete is skipped.
pub fn read_history(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot open the history {}", path.display()))?;
    let mut entries = Vec::new();
    for (index, line) in BufReader::new(file).lines().enumerate() {
        match serde_json::from_str(&line?) {
            Ok(Entry::Session { format_version, .. }) if !(1..=FORMAT_VERSION).contains(&format_version) => {
                bail!("{} has format_version {format_version}; expected 1 to {FORMAT_VERSION}", path.display())
            }
            Ok(entry) => entries.push(entry),
            Err(error) => ensure!(error.is_eof(), "{}:{}: {error}", path.display(), index + 1),
        }
    }
    Ok(entries)
}

pub struct HistoryWriter(BufWriter<File>);

impl HistoryWriter {
    /// Opens `path` for appending, and starts a session.
    pub fn open(path: &Path, genesis: Genesis) -> Result<HistoryWriter> {
        let file = File::options().create(true).append(true).open(path);
        let mut writer =
            HistoryWriter(BufWriter::new(file.with_context(|| format!("cannot open {}", path.display()))?));
        writer.append_entry(&Entry::Session { format_version: FORMAT_VERSION, genesis })?;
        Ok(writer)
    }

    pub fn append_entry(&mut self, entry: &Entry) -> Result<()> {
        // The newline comes first, so that it ends an incomplete line of an earlier session.
        self.0.write_all(b"\n")?;
        Ok(serde_json::to_writer(&mut self.0, entry)?)
    }

    pub fn flush(&mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}
