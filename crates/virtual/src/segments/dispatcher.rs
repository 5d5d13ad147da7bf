//! Gives the threads their drafts and final passes, and returns the segments in order.

use super::{
    forecast::Forecast,
    tasks::{FinalPass, Segment, Simulator, Start},
};
use crate::{archive::SharedChain, error::Result, node_states::NodeStates, supervisor::INTERRUPT_POLL_INTERVAL};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, select_biased, unbounded};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, Scope},
};

/// The value of the round that stops every task.
const STOPPED: usize = usize::MAX;

/// The final passes beyond one for each thread, so that none is idle while the checker reads a segment.
const SPARE_SEGMENT_COUNT: usize = 4;

struct FinalTask {
    round: usize,
    index: usize,
    start: Start,
}

enum Report<T> {
    Draft { index: usize, end: NodeStates },
    FinalPass { round: usize, index: usize, result: Result<Box<Segment<T>>> },
    Panic,
}

/// Keeps the dispatcher from waiting forever for a thread that has panicked.
struct PanicGuard<T>(Sender<Report<T>>);

impl<T> Drop for PanicGuard<T> {
    fn drop(&mut self) {
        if thread::panicking() {
            _ = self.0.send(Report::Panic);
        }
    }
}

pub struct Dispatcher<'a, T> {
    simulator: &'a Simulator<'a>,
    /// Counts the rejections. Each cancels the final passes of the round before.
    round: Arc<AtomicUsize>,
    draft_tasks: Sender<(Range<usize>, SharedChain)>,
    final_tasks: Sender<FinalTask>,
    reports: Receiver<Report<T>>,
    unstarted_drafts: VecDeque<Range<usize>>,
    forecast: Forecast,
    /// The end of each drafted segment that has not been accepted.
    drafts: BTreeMap<usize, Arc<NodeStates>>,
    /// The segments whose final passes have started in this round, and have not been returned.
    started: Range<usize>,
    /// The chain at the start of the last of them.
    chain: SharedChain,
    finished: BTreeMap<usize, Segment<T>>,
}

impl<'a, T: Send + 'a> Dispatcher<'a, T> {
    /// Starts the threads, which end when the result is dropped.
    pub fn new(scope: &'a Scope<'a, '_>, simulator: &'a Simulator<'a>, final_pass: &'a FinalPass<T>) -> Self {
        let ((draft_tasks, draft_receiver), (final_tasks, final_receiver)) = (unbounded(), unbounded());
        let (round, (report_sender, reports)) = (Arc::new(AtomicUsize::new(0)), unbounded());
        for _ in 0..simulator.plan.thread_count {
            let (round, guard) = (round.clone(), PanicGuard(report_sender.clone()));
            let (draft_receiver, final_receiver) = (draft_receiver.clone(), final_receiver.clone());
            let thread = thread::Builder::new().name("segments".into());
            let result = thread.spawn_scoped(scope, move || {
                run_tasks(
                    (&simulator.clone_for_thread(), final_pass),
                    &round,
                    &draft_receiver,
                    &final_receiver,
                    &guard.0,
                )
            });
            result.expect("cannot start a thread for segments");
        }
        Dispatcher {
            simulator,
            round,
            draft_tasks,
            final_tasks,
            reports,
            unstarted_drafts: simulator.plan.list_drafts().into(),
            forecast: Forecast::default(),
            drafts: BTreeMap::new(),
            started: 0..0,
            chain: SharedChain::default(),
            finished: BTreeMap::new(),
        }
    }

    /// Returns a final pass over the segment `index`, whose true start is `nodes`. It may have begun from a wrong guess.
    /// Returns `None` after an interrupt, because a segment can take minutes.
    pub fn wait_for_segment(&mut self, index: usize, nodes: &Option<Arc<NodeStates>>) -> Result<Option<Segment<T>>> {
        self.drafts = self.drafts.split_off(&index.saturating_sub(1));
        // The first segment has no draft from which the second could start.
        if self.started == (0..0) || index == 1 {
            self.started = index..index;
            self.chain = nodes.as_ref().map(|nodes| nodes.chain.clone()).unwrap_or_default();
            self.start_final_pass(Start::Known(nodes.clone()));
        }
        while !(self.simulator.is_interrupted)() {
            while let Ok(report) = self.reports.try_recv() {
                self.add_report(report)?;
            }
            self.start_tasks();
            if let Some(segment) = self.finished.remove(&index) {
                self.started.start = index + 1;
                return Ok(Some(segment));
            }
            match self.reports.recv_timeout(INTERRUPT_POLL_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {}
                report => self.add_report(report.expect("the threads outlast the dispatcher"))?,
            }
        }
        Ok(None)
    }

    /// Discards the final passes, whose chains continue a wrong guess.
    pub fn restart_final_passes(&mut self) {
        self.round.fetch_add(1, Ordering::Relaxed);
        self.started = 0..0;
        self.finished.clear();
    }

    fn add_report(&mut self, report: Report<T>) -> Result<()> {
        match report {
            Report::Draft { index, end } => drop(self.drafts.insert(index, Arc::new(end))),
            Report::FinalPass { round, index, result } if round == self.round.load(Ordering::Relaxed) => {
                self.finished.insert(index, *result?);
            }
            Report::FinalPass { .. } => {}
            Report::Panic => panic!("a segment thread panicked"),
        }
        Ok(())
    }

    fn start_tasks(&mut self) {
        let Simulator { setup, plan, renamer, .. } = self.simulator;
        while self.started.len() < plan.thread_count + SPARE_SEGMENT_COUNT
            && let Some(draft) = self.drafts.get(&(self.started.end - 1)).cloned()
        {
            renamer.extend_chain(&mut self.chain.entries, &draft.chain.entries);
            self.start_final_pass(Start::Guessed(draft, self.chain.clone()));
        }
        let end_index = self.started.start + plan.get_draft_lead();
        while let Some(segments) = self.unstarted_drafts.pop_front_if(|it| it.start < end_index) {
            let boot_slot = self.simulator.get_boot_slot(segments.start);
            if !self.forecast.has_prediction(boot_slot) {
                // Predicting holds up the checker and starts threads, so it covers many drafts at once.
                let last_index = (segments.start + plan.get_draft_lead()).min(plan.get_segment_count() - 1);
                self.forecast.predict_slots(self.simulator, self.simulator.get_boot_slot(last_index));
            }
            let forecast = self.forecast.extend_chain(&setup.protocol.genesis, boot_slot);
            _ = self.draft_tasks.send((segments, forecast));
        }
    }

    fn start_final_pass(&mut self, start: Start) {
        _ = self.final_tasks.send(FinalTask {
            round: self.round.load(Ordering::Relaxed),
            index: self.started.end,
            start,
        });
        self.started.end += 1;
    }
}

impl<T> Drop for Dispatcher<'_, T> {
    fn drop(&mut self) {
        self.round.store(STOPPED, Ordering::Relaxed);
    }
}

fn run_tasks<T>(
    (simulator, final_pass): (&Simulator, &FinalPass<T>),
    current_round: &AtomicUsize,
    drafts: &Receiver<(Range<usize>, SharedChain)>,
    final_passes: &Receiver<FinalTask>,
    reports: &Sender<Report<T>>,
) {
    let get_round = || current_round.load(Ordering::Relaxed);
    while get_round() != STOPPED {
        select_biased! {
            recv(final_passes) -> task => {
                let Ok(FinalTask { round, index, start }) = task else { return };
                let result = simulator.run_final_pass(index, start, final_pass, || get_round() != round);
                if let Some(result) = result.transpose() {
                    _ = reports.send(Report::FinalPass { round, index, result: result.map(Box::new) });
                }
            }
            recv(drafts) -> task => {
                let Ok((segments, forecast)) = task else { return };
                let on_draft = |index, end| _ = reports.send(Report::Draft { index, end });
                simulator.run_draft(segments, forecast, || get_round() == STOPPED, on_draft);
            }
        }
    }
}
