//! Validates `[[prover.systems]]`, and draws how long each system takes.

use crate::settings::{ProofSystemSettings, Settings};
use slotsim_types::{Config, MAX_PROOF_SYSTEM_COUNT, Proof, ProofSystem, ProofSystems, Slot, derive_random};
use slotsim_values::distribution::convert_to_normal;
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::units::{Duration, Size, SlotTime};

const MAX_PROOF_SIZE: Size = Size(4_000_000);
const MAX_COST_SIGMA: f64 = 2.0;

/// Sets the fields of `config` that describe proofs.
pub(crate) fn apply_proof_settings(config: &mut Config, settings: &Settings) -> SettingResult {
    let prover = &settings.prover;
    let default_system = resolve_system(settings, "", prover.proof_wire_size, prover.verification_time)
        .map_err(|error| error.prefix_key("prover"))?;
    (config.proof_wire_bytes, config.proof_verification_time) =
        (default_system.wire_bytes, default_system.verification_time);
    let system_count = check_range("prover.systems", prover.systems.len(), 0..=MAX_PROOF_SYSTEM_COUNT)?.max(1) as u8;
    let threshold = settings.protocol.proof_threshold.unwrap_or(system_count / 2 + 1);
    check_range("protocol.proof_threshold", threshold, 1..=system_count).map_err(|mut error| {
        error.message += " (the number of `prover.systems`)";
        error
    })?;
    check_range("prover.correlation", prover.correlation.unwrap_or(0.0), 0.0..=1.0)?;
    if prover.systems.is_empty() {
        return Ok(());
    }
    let mut systems = Vec::new();
    for (index, system) in prover.systems.iter().enumerate() {
        let system = resolve_listed_system(settings, system, &systems);
        systems.push(system.map_err(|error| error.prefix_key(format!("prover.systems.{index}")))?);
    }
    let mut sizes = Vec::from_iter(systems.iter().map(|system| system.wire_bytes.max(Proof::WIRE_SIZE as u32)));
    sizes.sort();
    let complete_size = Size(sizes.iter().rev().take(threshold.into()).sum::<u32>().into());
    if complete_size > MAX_PROOF_SIZE {
        let message = format!("the {threshold} largest proofs have {complete_size}; expected at most {MAX_PROOF_SIZE}");
        return Err(SettingError::new("prover.systems", message));
    }
    config.proof_wire_bytes = complete_size.0 as u32;
    config.proof_verification_time = systems.iter().map(|system| system.verification_time).fold(0, i64::max);
    config.proof_systems = Some(ProofSystems { systems, threshold });
    Ok(())
}

fn resolve_listed_system(
    settings: &Settings,
    system: &ProofSystemSettings,
    earlier_systems: &[ProofSystem],
) -> SettingResult<ProofSystem> {
    if system.name.is_empty() || earlier_systems.iter().any(|earlier| earlier.name == system.name) {
        return Err(SettingError::new(
            "name",
            format!("found {:?}; expected a name that no other system has", system.name),
        ));
    }
    check_range("cost_factor", system.cost_factor, 0.001..=1000.0)?;
    check_range("cost_sigma", system.cost_sigma, 0.0..=MAX_COST_SIGMA)?;
    let size = system.proof_wire_size.unwrap_or(settings.prover.proof_wire_size);
    resolve_system(settings, &system.name, size, system.verification_time.or(settings.prover.verification_time))
}

fn resolve_system(
    settings: &Settings,
    name: &str,
    size: Size,
    verification_time: Option<SlotTime>,
) -> SettingResult<ProofSystem> {
    let verification_time = verification_time.map_or(Duration(0), |time| settings.resolve_physical_time(time));
    Ok(ProofSystem {
        name: name.into(),
        wire_bytes: check_range("proof_wire_size", size, Size(0)..=MAX_PROOF_SIZE)?.0 as u32,
        verification_time: check_range("verification_time", verification_time, Duration(0)..=settings.timing.slot)?.0,
    })
}

/// The proving time of each system, divided by the time that the block's cost implies.
#[derive(Clone, Debug)]
pub(crate) struct SystemFactors {
    seed: u64,
    /// Each with its index and its wire size. They are sorted by name, so that no draw depends on their order in the file.
    systems: Vec<(ProofSystemSettings, u8, u32)>,
    correlation: f64,
    threshold: usize,
    /// Whether the factors of each slot are divided by that of the system that completes the proof.
    is_normalized: bool,
}

impl SystemFactors {
    /// Returns `None` without `prover.systems`.
    pub fn new(settings: &Settings, config: &Config, is_normalized: bool) -> Option<SystemFactors> {
        let proofs = config.proof_systems.as_ref()?;
        let systems = settings.prover.systems.iter().zip(0..).zip(&proofs.systems);
        let mut systems =
            Vec::from_iter(systems.map(|((system, index), resolved)| (system.clone(), index, resolved.wire_bytes)));
        systems.sort_by(|left, right| left.0.name.cmp(&right.0.name));
        Some(SystemFactors {
            seed: settings.seed,
            systems,
            correlation: settings.prover.correlation.unwrap_or(0.0),
            threshold: proofs.threshold.into(),
            is_normalized,
        })
    }

    /// Returns the factor and the index of each system, by increasing factor, and then by increasing wire size.
    pub fn draw_factors(&self, slot: Slot) -> Vec<(f64, u8)> {
        let draw_normal = |counters: &[u64]| convert_to_normal(derive_random(self.seed, "proof-system", counters));
        let common_part = libm::sqrt(self.correlation) * draw_normal(&[slot.0]);
        let mut factors = Vec::from_iter(self.systems.iter().zip(0..).map(|((system, index, wire_bytes), rank)| {
            let normal = common_part + libm::sqrt(1.0 - self.correlation) * draw_normal(&[slot.0, rank]);
            (system.cost_factor * libm::exp(system.cost_sigma * normal), *index, *wire_bytes)
        }));
        factors.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.2.cmp(&right.2)));
        let divisor = if self.is_normalized { factors[self.threshold - 1].0 } else { 1.0 };
        factors.into_iter().map(|(factor, index, _)| (factor / divisor, index)).collect()
    }

    /// Returns the factor of the system that completes the proof if none fails.
    pub fn draw_threshold_factor(&self, slot: Slot) -> f64 {
        self.draw_factors(slot)[self.threshold - 1].0
    }
}
