//! The cases of the differential test must keep the values that are hard to convert in their boundaries.

use crate::support::{CASE_INTERVAL_SLOTS, list_cases, list_slots};
use slotsim_backend::{ModelledBackend, symbolic::FragmentKind};
use slotsim_machine::NodeActivity;
use slotsim_scenario::{FaultKind, Scenario};
use slotsim_types::{
    Aggregate, Backend, BlsSignature, Fragment, GossipTimer, PayloadId, ProofTimer, SNAPSHOT_BYTES, ShardPart,
    SnapshotPage, VerificationHint,
};
use slotsim_virtual::planning::{ExportedNode, NextReport, PlanningEngine, SavedCluster};
use std::{any::Any, cell::RefCell, collections::BTreeSet};
use strum::VariantArray;

const EXPECTED_LABELS: [&str; 20] = [
    "Chunk",
    "Shard",
    "ShardRange",
    "corrupt Shard",
    "corrupt page",
    "corrupt part",
    "downloaded page",
    "forked block",
    "hint",
    "invalid aggregate",
    "malformed signature",
    "miscoded payload",
    "missing shard",
    "page",
    "part of a payload",
    "part of a snapshot",
    "repair timer of a payload",
    "repair timer of a proof",
    "stopped node",
    "uncertified block",
];

fn label_value(backend: &ModelledBackend, value: &mut dyn Any) -> Option<String> {
    let mut label = None;
    slotsim_core::visit_downloaded_pages(value, |_, _, _| label = Some("downloaded page"));
    if let Some(Fragment { data, .. }) = value.downcast_ref() {
        let (kind, is_corrupt) = FragmentKind::decode(data)?;
        return Some(format!("{}{kind:?}", if is_corrupt { "corrupt " } else { "" }));
    } else if let Some(ShardPart { fragment, .. }) = value.downcast_ref() {
        label = Some(match fragment.payload.length {
            _ if !fragment.data.0.is_empty() => "corrupt part",
            SNAPSHOT_BYTES => "part of a snapshot",
            _ => "part of a payload",
        });
    } else if let Some(page) = value.downcast_ref::<SnapshotPage>() {
        label = Some(if backend.verify_snapshot_page(page) { "page" } else { "corrupt page" });
    } else if let Some(aggregate) = value.downcast_ref::<Aggregate>() {
        let is_signed = ![[0; 48], [0xff; 48]].contains(&aggregate.signature.0);
        label = (is_signed && !backend.verify_aggregate(aggregate)).then_some("invalid aggregate");
    } else if let Some(id) = value.downcast_ref::<PayloadId>() {
        label = id.commitment.0.ends_with(b"miscoded").then_some("miscoded payload");
    } else if value.downcast_ref() == Some(&BlsSignature([0xff; 48])) {
        label = Some("malformed signature");
    } else if let Some(GossipTimer::Repair { .. }) = value.downcast_ref() {
        label = Some("repair timer of a payload");
    } else if let Some(ProofTimer::GossipRepair { .. }) = value.downcast_ref() {
        label = Some("repair timer of a proof");
    }
    label.or(value.is::<VerificationHint>().then_some("hint")).map(String::from)
}

fn label_node(cluster: &SavedCluster, ExportedNode { state, own_entries, .. }: ExportedNode) -> Vec<String> {
    let get_shared_id = |height| *cluster.get_chain().get_entry(height).block.get_id();
    let labels = [
        ("stopped node", matches!(state.activity, NodeActivity::Stopped { .. })),
        ("missing shard", !state.disk.missing_shards.is_empty()),
        ("uncertified block", own_entries.values().any(|entry| entry.vote_certificate.is_none())),
        ("forked block", own_entries.iter().any(|(&height, entry)| *entry.block.get_id() != get_shared_id(height))),
    ];
    labels.into_iter().filter(|&(_, applies)| applies).map(|(label, _)| label.into()).collect()
}

fn collect_labels(scenario: &Scenario) -> BTreeSet<String> {
    let (engine, slots) = (PlanningEngine::new(scenario).unwrap(), list_slots(scenario, 1, CASE_INTERVAL_SLOTS));
    let (backend, labels) = (ModelledBackend::new(engine.get_config().clone()), RefCell::new(BTreeSet::new()));
    let rewriter = |value: &mut dyn Any| labels.borrow_mut().extend(label_value(&backend, value));
    let result = engine.run(None, (1, &|| false), slots.iter().copied(), |report| {
        let (cluster, indices) = (&report.cluster, 0..engine.get_config().get_node_count());
        let add_node = |node| labels.borrow_mut().extend(label_node(cluster, node));
        engine.export_nodes((cluster, cluster.get_chain()), indices, Some(&rewriter), add_node).unwrap();
        if Some(&cluster.get_slot()) < slots.last() { NextReport::AtDesiredSlot } else { NextReport::Never }
    });
    result.unwrap();
    labels.take()
}

#[test]
fn boundaries_of_the_cases_contain_each_kind_of_value() {
    let labels = BTreeSet::from_iter(list_cases().iter().flat_map(|(_, scenario)| collect_labels(scenario)));
    assert_eq!(Vec::from_iter(EXPECTED_LABELS.into_iter().filter(|&label| !labels.contains(label))), [""; 0]);
}

#[test]
fn cases_contain_each_kind_of_fault() {
    let cases = list_cases();
    let is_missing = |kind: &&FaultKind| cases.iter().all(|(_, it)| !it.get_fault_schedule().has_fault(**kind));
    assert_eq!(Vec::from_iter(FaultKind::VARIANTS.iter().filter(is_missing)), [&FaultKind::Crash; 0]);
}
