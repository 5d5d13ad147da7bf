//! The faults of a validator. They apply while its clock is in one of their slots.

mod attestations;
mod equivocation;
mod false_sync;
mod proof_assembly;

use crate::delay::DelayedOutputs;
use equivocation::Equivocation;
use false_sync::FalseSync;
use proof_assembly::{ProofAssembly, is_proof_part};
use slotsim_scenario::{SharedFaultSchedule, ValidatorFaults};
use slotsim_spec::ProposerRules;
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use slotsim_types::{
    Announcement, BlockRef, Context, Input, Message, Nanos, Node, Payload, PayloadId, SavedNode, Status, Timer,
};
use std::ops::Range;

pub struct ValidatorWrapper {
    honest_node: Box<dyn Node>,
    /// A slot in which the validator has no fault. Inputs during it cost one comparison.
    honest_times: Range<Nanos>,
    schedule: SharedFaultSchedule,
    /// Boxed, so that the fields above share a cache line.
    state: Box<FaultState>,
}

#[derive(Default, Saveable)]
struct FaultState {
    genesis: BlockRef,
    equivocation: Equivocation,
    false_sync: FalseSync,
    proof_assembly: ProofAssembly,
    delayed_outputs: DelayedOutputs,
}

impl ValidatorWrapper {
    pub fn new(honest_node: Box<dyn Node>, schedule: SharedFaultSchedule, genesis: BlockRef) -> ValidatorWrapper {
        let state = Box::new(FaultState { genesis, ..FaultState::default() });
        ValidatorWrapper { honest_node, honest_times: 0..0, schedule, state }
    }

    #[inline(never)]
    fn handle_input_with_faults(&mut self, context: &mut Context, input: Input) {
        let (config, slot, state) = (context.config, context.get_slot(), &mut *self.state);
        if let Input::Timer(Timer::Fault(timer_id)) = input {
            return state.delayed_outputs.handle_timer(context, timer_id);
        }
        let Some(input) = state.proof_assembly.assemble_input(input) else { return };
        let schedule = self.schedule.load();
        let faults = schedule.get_validator_faults(slot, context.node);
        // Bids arrive in the slot before the one in which the proposer equivocates.
        let needs_bids = config.is_proposer_candidate(slot + 1, context.node)
            && schedule.get_validator_faults(slot + 1, context.node).equivocate;
        if faults == ValidatorFaults::default() && !needs_bids {
            self.honest_times = config.get_slot_start(slot)..config.get_slot_start(slot + 1);
            return self.honest_node.handle_input(context, input);
        }

        let start = context.outputs.len();
        let is_proof_request =
            matches!(input, Input::Message { message: Message::ProofRequest(_) | Message::ProofQuery(_), .. });
        if let Input::Message { from, message, .. } = &input {
            state.equivocation.record_bid(context, message);
            state.false_sync.record_block(message);
            if faults.equivocate {
                state.equivocation.handle_message(context, *from, message);
            }
        }
        let honest_start = context.outputs.len();
        if let Input::Timer(Timer::Deadline(slot)) = input
            && (faults.false_observation || faults.equivocate)
        {
            // O5 would omit the observation that these faults rewrite.
            let message = Message::Announcement(Announcement::ObservationRequest(slot));
            let request = Input::Message { from: config.get_builder_id(0), received_at: context.now, message };
            self.honest_node.handle_input(context, request);
        }
        self.honest_node.handle_input(context, input);
        if faults.equivocate {
            for output in context.outputs.split_off(honest_start) {
                state.equivocation.rewrite_output(context, &mut state.delayed_outputs, output);
            }
        }
        for mut output in context.outputs.split_off(start) {
            if faults.false_observation {
                attestations::falsify_observation(context, state.genesis, &mut output);
            }
            if faults.invalid_signature {
                attestations::invalidate_signature(context, &mut output);
            }
            if faults.false_sync {
                state.false_sync.falsify_response(context, is_proof_request, &mut output);
            }
            context.outputs.push(output);
        }
    }
}

impl Node for ValidatorWrapper {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let is_for_wrapper = matches!(input, Input::Timer(Timer::Fault(_))) || is_proof_part(&input);
        if self.honest_times.contains(&context.now) && !is_for_wrapper {
            self.honest_node.handle_input(context, input)
        } else {
            self.handle_input_with_faults(context, input)
        }
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        self.honest_node.is_timer_obsolete(timer)
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.honest_node.find_payload(id)
    }

    fn save_node(&self, saver: &mut Saver) -> SavedNode {
        let ValidatorWrapper { honest_node, honest_times: _, schedule: _, state } = self;
        SavedNode { fault_state: Some(saver.create_section(state)), ..honest_node.save_node(saver) }
    }

    fn restore_node(&mut self, loader: &mut Loader, saved: &SavedNode) -> LoadResult<()> {
        if let Some(state) = &saved.fault_state {
            self.state = loader.load_section(state)?;
        }
        self.honest_node.restore_node(loader, saved)
    }

    fn get_status(&self) -> Status {
        self.honest_node.get_status()
    }
}
