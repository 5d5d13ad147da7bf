//! The result of a check.

use std::{collections::BTreeMap, fmt};

/// The five promises, and two guarantees of the HTTP API.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    Agreement,
    Validity,
    Availability,
    Order,
    Recovery,
    /// A transfer executes once, in the slot that its receipt names.
    Transfers,
    /// Bodies parse, and errors are the documented ones.
    Responses,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub check_count: u64,
    pub violation_count: u64,
    pub first_violation: Option<String>,
    pub first_missing_data: Option<String>,
}

impl Verdict {
    pub(super) fn require(&mut self, condition: bool, describe_violation: impl FnOnce() -> String) {
        self.check_count += 1;
        if !condition {
            self.violation_count += 1;
            self.first_violation.get_or_insert_with(describe_violation);
        }
    }

    pub(super) fn report_missing_data(&mut self, message: String) {
        self.first_missing_data.get_or_insert(message);
    }

    /// Returns `None` if the property holds. One that was never checked does not hold.
    pub fn describe_failure(&self) -> Option<String> {
        match (&self.first_violation, &self.first_missing_data) {
            (Some(message), _) => Some(format!("VIOLATED {} times, first: {message}", self.violation_count)),
            (_, Some(message)) => Some(format!("incomplete: {message}")),
            _ => (self.check_count == 0).then(|| "incomplete: nothing to check".into()),
        }
    }
}

/// Nearest-rank percentiles.
#[derive(Clone, Copy, Debug)]
pub struct Percentiles {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    pub fn compute(mut samples: Vec<f64>) -> Option<Percentiles> {
        samples.sort_by(f64::total_cmp);
        let (count, max) = (samples.len(), *samples.last()?);
        let [p50, p99] = [50, 99].map(|percent| samples[(count * percent).div_ceil(100) - 1]);
        Some(Percentiles { count, p50, p99, max })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub verdicts: BTreeMap<Property, Verdict>,
    pub operation_count: usize,
    /// The highest slot that a client received.
    pub saved_slot: u64,
    /// Of the requests that succeeded, by kind.
    pub latencies_ms: BTreeMap<&'static str, Percentiles>,
    /// The same for each phase, by its first slot. A request belongs to the phase in which it started.
    pub phase_latencies_ms: BTreeMap<u64, BTreeMap<&'static str, Percentiles>>,
    /// Of the other requests, by error code.
    pub error_counts: BTreeMap<String, u64>,
    /// The start and end, in slots, of each period in which no client received a new record.
    pub stalls: Vec<(f64, f64)>,
}

impl Report {
    pub(super) fn get_verdict_mut(&mut self, property: Property) -> &mut Verdict {
        self.verdicts.entry(property).or_default()
    }

    /// Returns 0 if every property holds, 1 if one is violated, and 3 if the history is incomplete.
    pub fn get_exit_status(&self) -> u8 {
        if self.verdicts.values().any(|verdict| verdict.violation_count > 0) {
            1
        } else if self.verdicts.values().any(|verdict| verdict.describe_failure().is_some()) {
            3
        } else {
            0
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{} operations, {} saved slots", self.operation_count, self.saved_slot)?;
        for (property, verdict) in &self.verdicts {
            let status = verdict.describe_failure().unwrap_or_else(|| "holds".into());
            writeln!(formatter, "  {:<13} {:>8} checks  {status}", format!("{property:?}"), verdict.check_count)?;
        }
        writeln!(formatter, "latency, ms       count      p50      p99      max")?;
        for (kind, Percentiles { count, p50, p99, max }) in &self.latencies_ms {
            writeln!(formatter, "  {kind:<12} {count:>8} {p50:>8.1} {p99:>8.1} {max:>8.1}")?;
        }
        for (slot, latencies) in &self.phase_latencies_ms {
            let parts: Vec<_> = latencies.iter().map(|(kind, latency)| format!("{kind} {:.0}", latency.p99)).collect();
            writeln!(formatter, "p99 ms from slot {slot}: {}", parts.join(", "))?;
        }
        writeln!(formatter, "errors: {:?}", self.error_counts)?;
        for (start, end) in &self.stalls {
            writeln!(formatter, "finality stalled from slot {start:.1} and resumed in slot {end:.1}")?;
        }
        Ok(())
    }
}
