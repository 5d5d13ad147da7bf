//! Text in CSV tables, and their conversion to Parquet.

use crate::error::{Result, WithPath};
use csv::StringRecord;
use parquet::{
    basic::{Compression, LogicalType, Repetition, Type as PhysicalType},
    data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type},
    file::{
        properties::WriterProperties,
        writer::{SerializedColumnWriter, SerializedFileWriter},
    },
    schema::types::Type,
};
use slotsim_files::{RetryingWriter, retry_while_full};
use slotsim_metrics::ColumnType;
use std::{borrow::Cow, fs::File, path::Path, sync::Arc};

const ROW_GROUP_LENGTH: usize = 16_384;

type BoxedError = Box<dyn std::error::Error + Send + Sync>;

/// Prefixes an apostrophe to text that a spreadsheet would evaluate.
pub fn escape_formula(cell: &str) -> Cow<'_, str> {
    if cell.starts_with(['=', '+', '-', '@', '\t', '\r']) && !cell.parse().is_ok_and(f64::is_finite) {
        format!("'{cell}").into()
    } else {
        cell.into()
    }
}

/// Writes the table at `csv_path`, which has a header and these `columns`, as Parquet. An empty cell becomes null.
pub fn convert_csv_to_parquet(csv_path: &Path, parquet_path: &Path, columns: &[(&str, ColumnType)]) -> Result<()> {
    let mut records = csv::Reader::from_path(csv_path).with_path(csv_path)?.into_records();
    let mut writer = create_writer(parquet_path, columns).with_path(parquet_path)?;
    loop {
        let rows = records.by_ref().take(ROW_GROUP_LENGTH).collect::<Result<Vec<_>, _>>().with_path(csv_path)?;
        if rows.is_empty() {
            return writer.close().map(drop).with_path(parquet_path);
        }
        write_row_group(&mut writer, &rows, columns).with_path(parquet_path)?;
    }
}

fn create_writer(
    path: &Path,
    columns: &[(&str, ColumnType)],
) -> Result<SerializedFileWriter<RetryingWriter<File>>, BoxedError> {
    let fields = columns.iter().map(|&(name, column_type)| {
        let (physical_type, logical_type) = match column_type {
            ColumnType::Integer => (PhysicalType::INT64, None),
            ColumnType::Float => (PhysicalType::DOUBLE, None),
            ColumnType::Boolean => (PhysicalType::BOOLEAN, None),
            ColumnType::Text => (PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
        };
        let builder = Type::primitive_type_builder(name, physical_type).with_repetition(Repetition::OPTIONAL);
        builder.with_logical_type(logical_type).build().map(Arc::new)
    });
    let schema = Type::group_type_builder("table").with_fields(fields.collect::<Result<_, _>>()?).build()?;
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    Ok(SerializedFileWriter::new(
        RetryingWriter(retry_while_full(|| File::create(path))?),
        Arc::new(schema),
        Arc::new(properties),
    )?)
}

fn write_row_group(
    writer: &mut SerializedFileWriter<RetryingWriter<File>>,
    rows: &[StringRecord],
    columns: &[(&str, ColumnType)],
) -> Result<(), BoxedError> {
    let mut row_group = writer.next_row_group()?;
    for (index, &(name, column_type)) in columns.iter().enumerate() {
        let cells: Vec<&str> = rows.iter().map(|row| row.get(index).unwrap_or("")).collect();
        let column = row_group.next_column()?.ok_or("the schema has too few columns")?;
        match column_type {
            ColumnType::Integer => write_column::<Int64Type>(column, &cells, |cell| Ok(cell.parse()?)),
            ColumnType::Float => write_column::<DoubleType>(column, &cells, |cell| Ok(cell.parse()?)),
            ColumnType::Boolean => write_column::<BoolType>(column, &cells, |cell| Ok(cell.parse()?)),
            ColumnType::Text => write_column::<ByteArrayType>(column, &cells, |cell| Ok(ByteArray::from(cell))),
        }
        .map_err(|error| format!("column {name}: {error}"))?;
    }
    row_group.close()?;
    Ok(())
}

fn write_column<T: DataType>(
    mut column: SerializedColumnWriter,
    cells: &[&str],
    parse_cell: impl Fn(&str) -> Result<T::T, BoxedError>,
) -> Result<(), BoxedError> {
    let definition_levels: Vec<i16> = cells.iter().map(|cell| i16::from(!cell.is_empty())).collect();
    let values: Vec<T::T> =
        cells.iter().filter(|cell| !cell.is_empty()).map(|cell| parse_cell(cell)).collect::<Result<_, _>>()?;
    column.typed::<T>().write_batch(&values, Some(&definition_levels), None)?;
    Ok(column.close()?)
}
