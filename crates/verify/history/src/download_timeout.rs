//! Decides when a client abandons a download. A node's own timeout follows the run's clock, so no wall time bounds it.

use crate::Response;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// A node's timeout is the longer of these two.
const NODE_TIMEOUT_SLOTS: u32 = 8;
const MIN_NODE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for the body, and for the delays of a loaded machine.
const MARGIN: Duration = Duration::from_secs(10);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the response to record for a download that has not ended: `TimedOut`, no sooner than `min_timeout`, once a call of
/// `fetch_status` has got no answer, and `Invalid` if the node has kept running beyond its own timeout.
pub async fn wait_for_download_timeout(
    slot_duration: Duration,
    min_timeout: Duration,
    fetch_status: impl AsyncFn() -> Response,
) -> Response {
    // The timeout applies once to the node's queue and once to the retrieval.
    let timeout = 2 * MIN_NODE_TIMEOUT.max(NODE_TIMEOUT_SLOTS * slot_duration) + MARGIN;
    let (min_deadline, mut elapsed, mut previous_time_ms) = (Instant::now() + min_timeout, Duration::ZERO, None);
    while elapsed < timeout {
        sleep(STATUS_INTERVAL).await;
        let run_time_ms = match fetch_status().await {
            Response::Status { run_time_ms, .. } => run_time_ms,
            // The node has refused the request, so it runs and is reachable.
            Response::Error { .. } => None,
            _ => {
                // The node may return on another host, while the download's connection stays silent.
                sleep_until(min_deadline).await;
                return Response::TimedOut;
            }
        };
        // Only time that has passed on both clocks counts, and a pause of either process counts as one interval.
        if let (Some(start_ms), Some(end_ms)) = (std::mem::replace(&mut previous_time_ms, run_time_ms), run_time_ms) {
            elapsed += STATUS_INTERVAL.min(Duration::from_millis(end_ms.saturating_sub(start_ms)));
        }
    }
    Response::Invalid(format!("the download did not end within {timeout:?} in which its node was running"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_run_seconds` takes wall seconds, and returns `None` while the node is down. Returns the wall seconds until the
    /// download is abandoned, and whether it is invalid.
    async fn measure_timeout(slot_seconds: u64, get_run_seconds: fn(u64) -> Option<u64>) -> (u64, bool) {
        let start = Instant::now();
        let fetch_status = async || {
            get_run_seconds(start.elapsed().as_secs()).map_or(Response::Disconnected, |seconds| Response::Status {
                is_caught_up: true,
                ready: true,
                slot: 0,
                run_time_ms: Some(seconds * 1000),
                saved_slot: 0,
            })
        };
        let response =
            wait_for_download_timeout(Duration::from_secs(slot_seconds), Duration::from_secs(15), fetch_status).await;
        (start.elapsed().as_secs(), matches!(response, Response::Invalid(_)))
    }

    #[tokio::test(start_paused = true)]
    async fn download_of_a_running_node_is_invalid_after_its_timeout_on_both_clocks() {
        assert_eq!(measure_timeout(1, Some).await, (31, true));
        assert_eq!(measure_timeout(12, Some).await, (203, true));
        assert_eq!(measure_timeout(1, |seconds| Some(seconds * 100)).await, (31, true));
        assert_eq!(measure_timeout(1, |seconds| Some(seconds.saturating_sub(500))).await, (530, true));
    }

    #[tokio::test(start_paused = true)]
    async fn download_times_out_once_its_node_stops_answering() {
        assert_eq!(measure_timeout(12, |_| None).await, (15, false));
        assert_eq!(measure_timeout(12, |seconds| (seconds != 3).then_some(seconds)).await, (15, false));
        assert_eq!(measure_timeout(12, |seconds| (seconds < 40).then_some(seconds)).await, (40, false));
    }

    #[tokio::test(start_paused = true)]
    async fn refused_status_request_excuses_no_download() {
        let start = Instant::now();
        let fetch_status = async || match start.elapsed().as_secs() {
            3 => Response::Error { status: 503, code: "overloaded".into(), message: String::new() },
            seconds => {
                let run_time_ms = Some(seconds * 1000);
                Response::Status { is_caught_up: true, ready: true, slot: 0, run_time_ms, saved_slot: 0 }
            }
        };
        let response = wait_for_download_timeout(Duration::from_secs(1), Duration::ZERO, fetch_status).await;
        assert!(matches!(response, Response::Invalid(_)), "{response:?}");
    }
}
