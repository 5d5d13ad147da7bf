//! The families of attacks in the successor grid. Times are for the default slot of 1.2 s.

use slotsim_spec::ProposerRules;
use slotsim_types::{Config, Slot};

const DEADLINE_MS: i64 = 900;
/// A proposer has sent its block by then, and has no prevote certificate yet.
const PAUSE_OFFSET_MS: i64 = 15;

/// Attacks that share their settings, and so one run.
pub struct Family {
    pub name: &'static str,
    pub(super) settings: &'static str,
    /// The share of the validators that is down throughout.
    pub(super) down_percent: Option<u32>,
    /// The attacked slot's proposer takes part in the attack, and may lose its slot.
    pub(super) pauses_proposer: bool,
    pub(super) list_attacks: fn(&Parameters) -> Vec<Attack>,
}

pub(super) struct Parameters<'a> {
    pub config: &'a Config,
    pub delay_ms: i64,
}

#[derive(Clone, Default)]
pub(super) struct Attack {
    /// The keys of the builder's fault.
    keys: String,
    /// The `timely_count` that a `split-view` requests.
    pub requested_timely_count: Option<u32>,
    /// Builder 0 bids the wrong outcome in the next slot, so the successor depends on a builder that was not served.
    omits_proof: bool,
    /// When the slot's proposer, which is paused after it has sent its block, continues.
    certificate_release_ms: Option<i64>,
}

impl Attack {
    fn new(kind: &str, recipient_count: usize, time_keys: &str) -> Attack {
        Attack { keys: format!("kind = \"{kind}\"\nrecipients = {recipient_count}\n{time_keys}"), ..Attack::default() }
    }

    pub fn format_faults(&self, config: &Config, slot: Slot) -> String {
        let mut text = format!("[[faults]]\nslots = \"{slot}\"\n{}\n", self.keys);
        if self.omits_proof {
            text += &format!("[[faults]]\nkind = \"omit-proof\"\nslots = \"{}\"\nbuilders = \"0-0\"\n", slot + 1);
        }
        if let Some(release_ms) = self.certificate_release_ms {
            let (proposer, duration_ms) = (config.get_scheduled_proposer(slot), release_ms - PAUSE_OFFSET_MS);
            text += &format!(
                "[[faults]]\nkind = \"pause\"\nvalidators = \"{proposer}-{proposer}\"\nslots = \"{slot}-{}\"\n\
                 offset = \"{PAUSE_OFFSET_MS}ms\"\nduration = \"{duration_ms}ms\"\n",
                slot + 1
            );
        }
        text
    }
}

const fn create_family(
    name: &'static str,
    settings: &'static str,
    list_attacks: fn(&Parameters) -> Vec<Attack>,
) -> Family {
    Family { name, settings, down_percent: None, pauses_proposer: false, list_attacks }
}

/// Builder 0 wins every auction that it can, and so the attacked slots.
const FULL: &str = "builders.win_shares = [1.0]\npayload.size = \"50kB\"";
const MAX_PAYLOAD: &str = "builders.win_shares = [1.0]\npayload.size = \"2MB\"";
const SAMPLING: &str = "builders.win_shares = [1.0]\nprotocol.availability = \"sampling\"";
const LARGE_PROOF: &str = "builders.win_shares = [1.0]\npayload.size = \"50kB\"\nprover.proof_wire_size = \"300kB\"";
const MAX_PROOF: &str = "builders.win_shares = [1.0]\npayload.size = \"50kB\"\nprover.proof_wire_size = \"4MB\"";

pub const FAMILIES: [Family; 13] = [
    create_family("split", FULL, list_splits),
    create_family("split-300kB", LARGE_PROOF, list_splits),
    create_family("proof-release", FULL, list_proof_releases),
    create_family("payload-release", FULL, list_payload_releases),
    create_family("2MB-payload", MAX_PAYLOAD, list_payload_releases),
    create_family("sampling-share", SAMPLING, list_payload_shares),
    create_family("sampling-release", SAMPLING, list_payload_releases),
    create_family("300kB-proof", LARGE_PROOF, list_large_proof_releases),
    create_family("4MB-proof", MAX_PROOF, list_large_proof_releases),
    Family { pauses_proposer: true, ..create_family("late-certificate", FULL, list_late_certificates) },
    Family { down_percent: Some(10), ..create_family("split-10%-down", FULL, list_splits) },
    Family { down_percent: Some(10), ..create_family("split-300kB-10%-down", LARGE_PROOF, list_splits) },
    Family { down_percent: Some(10), ..create_family("sampling-10%-down", SAMPLING, list_payload_shares) },
];

/// Returns every tenth of the validators, and the counts on both sides of W and Q.
fn list_recipient_counts(config: &Config) -> Vec<usize> {
    let (witness_threshold, quorum) = (config.get_witness_threshold() as usize, config.get_quorum() as usize);
    let tenths = (0..=10).map(|tenth| config.validator_count as usize * tenth / 10);
    tenths.chain([witness_threshold - 1, witness_threshold, quorum - 1, quorum]).collect()
}

fn format_release(release_ms: i64) -> String {
    format!("release_at = \"{release_ms}ms\"")
}

fn create_split(recipient_count: usize, margin_ms: i64) -> Attack {
    let attack = Attack::new("split-view", recipient_count, &format!("margin = \"{margin_ms}ms\""));
    Attack { requested_timely_count: Some(recipient_count as u32), ..attack }
}

/// Makes every second attack omit the proof.
fn alternate_omissions(attacks: impl Iterator<Item = Attack>) -> Vec<Attack> {
    attacks.enumerate().map(|(index, attack)| Attack { omits_proof: index % 2 == 1, ..attack }).collect()
}

/// The direct copies arrive around the deadline, just before it, and early enough for some to be forwarded in time.
fn list_splits(&Parameters { config, delay_ms }: &Parameters) -> Vec<Attack> {
    let margins = [delay_ms + 8, delay_ms + 30, 2 * delay_ms + 70, 3 * delay_ms + 75];
    let list_shares =
        |margin_ms| list_recipient_counts(config).into_iter().map(move |count| create_split(count, margin_ms));
    alternate_omissions(margins.into_iter().flat_map(list_shares))
}

/// Steps of 1 ms where the broadcast's two hops end near the deadline, and of 50 ms into the next slot.
fn list_proof_releases(&Parameters { delay_ms, .. }: &Parameters) -> Vec<Attack> {
    let near_deadline = (-25..=2).map(|offset_ms| DEADLINE_MS - 2 * delay_ms + offset_ms);
    let releases = near_deadline.chain((450..=1450).step_by(50));
    alternate_omissions(releases.map(|release_ms| Attack::new("withhold-proof", 0, &format_release(release_ms))))
}

/// Steps of 6 ms over the time in which the payload's hops can end near the deadline, and some later releases.
fn list_payload_releases(&Parameters { config, delay_ms }: &Parameters) -> Vec<Attack> {
    let releases = (DEADLINE_MS - 6 * delay_ms - 225..=DEADLINE_MS - delay_ms).step_by(6).chain([950, 1100, 1250]);
    let unserved = releases.map(|release_ms| Attack::new("withhold-payload", 0, &format_release(release_ms)));
    let served = [1, config.get_witness_threshold() as usize, config.get_quorum() as usize]
        .map(|count| Attack::new("withhold-payload", count, ""));
    alternate_omissions(unserved.chain(served))
}

fn list_payload_shares(&Parameters { config, .. }: &Parameters) -> Vec<Attack> {
    let create_pair =
        |count| [false, true].map(|omits_proof| Attack { omits_proof, ..Attack::new("withhold-payload", count, "") });
    list_recipient_counts(config).into_iter().flat_map(create_pair).collect()
}

fn list_large_proof_releases(&Parameters { config, delay_ms }: &Parameters) -> Vec<Attack> {
    let releases = (300 - 2 * delay_ms..=DEADLINE_MS).step_by(30);
    let unserved = releases.map(|release_ms| Attack::new("withhold-proof", 0, &format_release(release_ms)));
    let served = [1, config.validator_count as usize / 10].map(|count| Attack::new("withhold-proof", count, ""));
    let splits = [config.get_witness_threshold() as usize, config.get_quorum() as usize]
        .map(|count| create_split(count, delay_ms + 30));
    alternate_omissions(unserved.chain(served).chain(splits))
}

/// The certificate reaches the validators before, around and after the deadline, and up to the next prevote deadline.
fn list_late_certificates(&Parameters { config, delay_ms }: &Parameters) -> Vec<Attack> {
    let near_deadline = (-20..=0).step_by(4).map(|offset_ms| DEADLINE_MS - 2 * delay_ms + offset_ms);
    let releases = near_deadline.chain((750..=1450).step_by(50));
    let recipient_counts = [2, 5, 8].map(|tenth| config.validator_count as usize * tenth / 10);
    let create_attacks = |release_ms| {
        recipient_counts
            .map(|count| Attack { certificate_release_ms: Some(release_ms), ..create_split(count, delay_ms + 30) })
    };
    releases.flat_map(create_attacks).collect()
}
