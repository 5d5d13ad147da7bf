//! Watches a running generation: records its stalls and disturbances, and ends a run that makes no progress.

mod disk_probe;
mod exit_timer;
mod health;
mod monitor;
mod protocol_clock;
mod wall_clock;

pub use self::disk_probe::DiskProbe;
pub use self::exit_timer::{ExitTimer, run_with_timeout};
pub use self::monitor::{Monitor, Reaction};
pub use self::protocol_clock::StallMonitor;
pub use self::wall_clock::WallMonitor;
