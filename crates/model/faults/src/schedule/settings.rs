//! The keys of a `[[faults]]` entry.

use crate::key::AnyKey;
use crate::{DiskMode, FaultKind};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize};
use slotsim_values::error::{SettingError, SettingResult, describe_unknown_name};
use slotsim_values::selection::{IndexRanges, NodeGroup, NodeSelection, Recipients};
use slotsim_values::tree::KeyLocator;
use slotsim_values::units::{Share, SlotTime};
use std::{borrow::Cow, collections::BTreeMap};
use strum::VariantArray;
use toml::Value;

/// The keys that every kind accepts.
const COMMON_KEYS: [&str; 5] = ["kind", "slots", "every", "until", "probability"];

/// One fault. The kind decides which other keys apply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(expecting = "a table")]
#[schemars(deny_unknown_fields)]
pub struct FaultSettings {
    pub kind: FaultKind,
    /// Default: every slot.
    pub slots: Option<IndexRanges>,
    /// Repeats `slots` with this period, in slots. Node and network faults draw random selections anew each time.
    pub every: Option<u64>,
    /// The last slot of the repetitions. Default: the last slot of the run.
    pub until: Option<u64>,
    /// The probability that the fault applies, drawn per slot. Default: 1.
    pub probability: Option<Share>,
    /// The faulty validators.
    pub validators: Option<NodeSelection>,
    /// The faulty builders. Default for a builder fault: whichever builder wins the slot.
    pub builders: Option<NodeSelection>,
    /// Node and network faults: the start, measured from the start of the first slot. Default: 0.
    pub offset: Option<SlotTime>,
    /// Node and network faults: the length, if the fault ends before its last slot does.
    pub duration: Option<SlotTime>,
    #[serde(flatten)]
    pub parameters: FaultParameters,
    /// Network faults apply between different groups. Unlisted nodes form one more group. Default for `delay` and
    /// `loss`: between all nodes.
    pub groups: Option<Vec<NodeGroup>>,
    /// Network faults: affects only messages from a group to later groups.
    pub one_way: Option<bool>,
}

/// The values of the keys that an entry's kind declares.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct FaultParameters(pub(super) BTreeMap<String, Value>);

impl FaultSettings {
    /// Returns the `disk` of a `crash`, unless it has the default.
    pub fn find_disk_mode(&self) -> Option<DiskMode> {
        self.parameters.0.get("disk")?.clone().try_into().ok()
    }

    /// Returns whether the fault selects a proposer, which makes each of its slots an occurrence of its own.
    pub(crate) fn has_proposer(&self) -> bool {
        let recipients = self.parameters.0.get("recipients").and_then(|value| value.clone().try_into().ok());
        let recipients = recipients.map(|Recipients(selection)| selection);
        self.validators.iter().chain(&recipients).any(NodeSelection::is_proposer)
            || self.groups.iter().flatten().any(NodeGroup::has_proposer)
    }

    /// Rejects a key that has no effect on this kind of fault, and gives each parameter its canonical spelling.
    pub fn normalize_parameters(&mut self, describe_key_location: KeyLocator) -> SettingResult {
        let definition = self.kind.get_definition();
        let accepted_keys = [&COMMON_KEYS[..], &definition.list_key_names()].concat();
        let table = toml::Table::try_from(&*self).map_err(|error| SettingError::new("", error))?;
        if let Some(name) = table.keys().find(|name| !accepted_keys.contains(&name.as_str())) {
            let is_known = |kind: &FaultKind| kind.get_definition().list_key_names().contains(&name.as_str());
            let message = match FaultKind::VARIANTS.iter().any(is_known) {
                true => format!("`{}` does not take `{name}`; its keys are: {}", self.kind, accepted_keys.join(", ")),
                false => {
                    describe_unknown_name("key", name, &accepted_keys)
                        + &describe_key_location(name).unwrap_or_default()
                }
            };
            return Err(SettingError::new(name, message));
        }
        for key in definition.keys {
            if let Some(value) = self.parameters.0.get_mut(key.get_name()) {
                *value = key.normalize_value(value)?;
            }
        }
        Ok(())
    }
}

impl<'de> Deserialize<'de> for FaultParameters {
    /// Skips `null`, which a stored fault command can have for each key of another kind.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<FaultParameters, D::Error> {
        let entries = BTreeMap::<String, Option<Value>>::deserialize(deserializer)?;
        Ok(FaultParameters(entries.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()))
    }
}

impl JsonSchema for FaultParameters {
    fn schema_name() -> Cow<'static, str> {
        "FaultParameters".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        let mut uses: BTreeMap<&str, Vec<(FaultKind, &dyn AnyKey)>> = BTreeMap::new();
        for &kind in FaultKind::VARIANTS {
            kind.get_definition()
                .keys
                .iter()
                .for_each(|&key| uses.entry(key.get_name()).or_default().push((kind, key)));
        }
        let mut properties = BTreeMap::new();
        for (name, uses) in uses {
            let descriptions: Vec<_> =
                uses.iter().map(|(kind, key)| format!("`{kind}`: {}", key.get_description())).collect();
            let mut types: Vec<_> = uses.iter().map(|(_, key)| key.generate_schema(generator)).collect();
            types.dedup();
            properties.insert(name, json_schema!({ "description": descriptions.join("\n"), "anyOf": types }));
        }
        json_schema!({ "type": "object", "properties": properties })
    }
}
