//! The types and the sources of columns.

use crate::reason::{LossCause, Reason, RowOutcome};
use slotsim_types::Digest;

/// The type of a table column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    Integer,
    Float,
    Boolean,
    Text,
}

/// A Rust type that a cell can have.
pub(crate) trait CellValue {
    const COLUMN_TYPE: ColumnType;
}

impl<T: CellValue> CellValue for Option<T> {
    const COLUMN_TYPE: ColumnType = T::COLUMN_TYPE;
}

macro_rules! implement_cell_value {
    ($($column_type:ident: $($type:ty),*;)*) => {
        $($(impl CellValue for $type {
            const COLUMN_TYPE: ColumnType = ColumnType::$column_type;
        })*)*
    };
}

implement_cell_value! {
    Integer: u32, u64, i64;
    Float: f64;
    Boolean: bool;
    Text: String, Digest, RowOutcome, Reason, LossCause;
}

/// What decides the values of a column.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ColumnSource {
    /// The run's inputs alone, so the values are equal on both engines.
    Model,
    /// Like `Model`, in a column that is empty unless the scenario has an optional setting. The model digest omits
    /// empty cells of it, so that adding such a column changes no other run's digest.
    OptionalModel,
    /// The keys and the backend too, as for ids and roots.
    Keys,
    /// The speed of the host.
    Host,
}
