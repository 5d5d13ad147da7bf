//! Runs the bridge on whichever thread has an input for it. A hand-off to a thread of its own would add two wake-ups to
//! every round.

use crate::bridge::HostBridge;
use crate::switch::Switch;
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use std::mem;
use std::time::Duration;

/// How often the bridge reads the limits and the pace, while only they keep the host from reporting.
const LIMIT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The bridge runs at least this often, so that packets leave a host whose nodes do not answer.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Inputs {
    /// `None` while a thread runs it.
    bridge: Option<Box<HostBridge>>,
    frames: Vec<(usize, Bytes)>,
    is_update_due: bool,
    needs_polling: bool,
}

pub struct SharedBridge {
    inputs: Mutex<Inputs>,
    polling_started: Condvar,
}

impl SharedBridge {
    pub fn new(bridge: HostBridge) -> SharedBridge {
        let inputs =
            Inputs { bridge: Some(Box::new(bridge)), frames: Vec::new(), is_update_due: false, needs_polling: false };
        SharedBridge { inputs: Mutex::new(inputs), polling_started: Condvar::new() }
    }

    /// Gives the bridge `frame` and the switch's current state, or leaves that to the thread that is running it.
    /// Returns whether the caller must send grants.
    pub fn update_bridge(&self, switch: &Switch, frame: Option<(usize, Bytes)>) -> bool {
        let mut inputs = self.inputs.lock();
        inputs.frames.extend(frame);
        inputs.is_update_due = true;
        let Some(mut bridge) = inputs.bridge.take() else { return false };
        let mut has_grant = false;
        while mem::take(&mut inputs.is_update_due) {
            let frames = mem::take(&mut inputs.frames);
            drop(inputs);
            let status = bridge.handle_inputs(switch, frames);
            inputs = self.inputs.lock();
            has_grant |= status.has_grant;
            if !mem::replace(&mut inputs.needs_polling, status.needs_polling) && status.needs_polling {
                self.polling_started.notify_one();
            }
        }
        inputs.bridge = Some(bridge);
        has_grant
    }

    /// Waits until the bridge must run although it has no input.
    pub fn wait_for_poll(&self) {
        let mut inputs = self.inputs.lock();
        let timeout = if inputs.needs_polling { LIMIT_POLL_INTERVAL } else { MAX_POLL_INTERVAL };
        self.polling_started.wait_for(&mut inputs, timeout);
    }
}
