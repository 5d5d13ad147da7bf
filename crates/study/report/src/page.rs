//! Assembles the page from its scripts, its style sheet and the data.

use anyhow::Result;
use base64::{Engine, engine::general_purpose::STANDARD};
use flate2::{Compression, write::GzEncoder};
use std::io::Write;

/// The file in a sweep's directory from which the pages of its runs load [`SCRIPT`].
pub const SHARED_SCRIPT_FILE: &str = "report.js";

/// The libraries, and then the page's scripts, which share one function scope. `main.js` runs last.
pub const SCRIPT: &str = concat!(
    "/*\n",
    include_str!("../vendor/d3.LICENSE"),
    "*/\n",
    include_str!("../vendor/d3.min.js"),
    "\n/*\n",
    include_str!("../vendor/plot.LICENSE"),
    "*/\n",
    include_str!("../vendor/plot.umd.min.js"),
    "\n;(() => {\n'use strict';\n",
    include_str!("../page/elements.js"),
    include_str!("../page/view-state.js"),
    include_str!("../page/table-filter.js"),
    include_str!("../page/table.js"),
    include_str!("../page/time-scale.js"),
    include_str!("../page/figure.js"),
    "const { REASONS, MISSING_PROOF_REASONS, LOSS_CAUSES } = ",
    include_str!("../page/reasons.json"),
    ";\n",
    include_str!("../page/arrivals.js"),
    include_str!("../page/messages.js"),
    include_str!("../page/explanation.js"),
    include_str!("../page/failures.js"),
    include_str!("../page/findings.js"),
    include_str!("../page/timeline.js"),
    include_str!("../page/run-figures.js"),
    include_str!("../page/segments.js"),
    include_str!("../page/run.js"),
    include_str!("../page/sweep-data.js"),
    include_str!("../page/sweep-layout.js"),
    include_str!("../page/sweep-figure.js"),
    include_str!("../page/sweep-tables.js"),
    include_str!("../page/sweep.js"),
    include_str!("../page/main.js"),
    "})();\n",
);

/// Where a page has its script, which is half a megabyte.
#[derive(Clone, Copy)]
pub enum ScriptLocation {
    Embedded,
    /// [`SHARED_SCRIPT_FILE`], two directories up.
    SweepDirectory,
}

/// Returns `data` as JSON in gzip in base64. No text of a user can be markup in that form.
pub fn encode_data(data: &impl serde::Serialize) -> Result<String> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(3));
    encoder.write_all(&serde_json::to_vec(data)?)?;
    Ok(STANDARD.encode(encoder.finish()?))
}

/// With empty `encoded_data`, the page polls the server that it came from.
pub fn render_page(encoded_data: &str, script_location: ScriptLocation) -> String {
    let (script, requirement) = match script_location {
        ScriptLocation::Embedded => (format!("<script>{SCRIPT}</script>"), String::new()),
        ScriptLocation::SweepDirectory => (
            format!(r#"<script src="../../{SHARED_SCRIPT_FILE}"></script>"#),
            format!(
                ", and {SHARED_SCRIPT_FILE} in its sweep's directory. <code>slotsim report DIR</code> writes a page that needs no other file"
            ),
        ),
    };
    format!(
        include_str!("../page/template.html"),
        style = include_str!("../page/style.css"),
        data = encoded_data,
        script = script,
        requirement = requirement,
    )
}
