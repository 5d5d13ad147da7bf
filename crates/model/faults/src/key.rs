//! The keys that a kind of fault adds to a `[[faults]]` entry.

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Serialize, de::DeserializeOwned};
use slotsim_values::error::{SettingError, SettingResult};
use slotsim_values::tree::deserialize_value;
use std::{collections::BTreeMap, marker::PhantomData};
use toml::Value;

/// A key whose values have the type `T`.
pub struct Key<T> {
    pub name: &'static str,
    description: &'static str,
    value_type: PhantomData<fn() -> T>,
}

/// A [`Key`] of any type.
pub trait AnyKey: Sync {
    fn get_name(&self) -> &'static str;

    fn get_description(&self) -> &'static str;

    fn generate_schema(&self, generator: &mut SchemaGenerator) -> Schema;

    /// Checks the syntax of `value`, and returns its canonical spelling.
    fn normalize_value(&self, value: &Value) -> SettingResult<Value>;
}

impl<T: DeserializeOwned> Key<T> {
    /// `description` appears in the JSON schema.
    pub const fn new(name: &'static str, description: &'static str) -> Key<T> {
        Key { name, description, value_type: PhantomData }
    }

    /// Returns the key's value among the `parameters` of an entry.
    pub fn find_value(&self, parameters: &BTreeMap<String, Value>) -> SettingResult<Option<T>> {
        parameters.get(self.name).map(|value| self.parse_value(value)).transpose()
    }

    fn parse_value(&self, value: &Value) -> SettingResult<T> {
        deserialize_value(value.clone(), |_| None).map_err(|error| error.prefix_key(self.name))
    }
}

impl<T: Serialize + DeserializeOwned + JsonSchema> AnyKey for Key<T> {
    fn get_name(&self) -> &'static str {
        self.name
    }

    fn get_description(&self) -> &'static str {
        self.description
    }

    fn generate_schema(&self, generator: &mut SchemaGenerator) -> Schema {
        generator.subschema_for::<T>()
    }

    fn normalize_value(&self, value: &Value) -> SettingResult<Value> {
        Value::try_from(self.parse_value(value)?).map_err(|error| SettingError::new(self.name, error))
    }
}
