//! `withhold-certificate`: a proposer shows a certificate of its block only to its coalition and to one other validator.

use super::prelude::*;
use crate::Withholding;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_types::{Aggregate, Announcement, Context, Event, Input, Message, Output, StatementKind, derive_random};
use std::sync::Arc;

const CERTIFICATE: Key<CertificateKind> = Key::new("certificate", "default `vote`.");
const RELEASE_AT: Key<SlotTime> =
    Key::new("release_at", "when the rest get the certificate, from the start of its slot. Default: never.");
const RECIPIENTS: Key<Recipients> =
    Key::new("recipients", "the validators that get the certificate at once. Default: one outside the coalition.");

pub const DEFINITION: Definition =
    Definition::new(Scope::Coalition, &[&CERTIFICATE, &RELEASE_AT, &RECIPIENTS]).with_layer::<CertificateFilter>();

/// The round whose certificate is withheld.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
enum CertificateKind {
    Prevote,
    Vote,
}

#[derive(Debug)]
pub struct WithholdCertificate {
    pub coalition: Coalition,
    pub kind: StatementKind,
    pub withholding: Withholding,
}

impl Fault for WithholdCertificate {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let coalition = resolver.select_coalition(Trigger::Proposer)?;
        let kind = match resolver.get_value(&CERTIFICATE)? {
            Some(CertificateKind::Prevote) => StatementKind::Prevote,
            Some(CertificateKind::Vote) | None => StatementKind::Vote,
        };
        let recipients = if resolver.get_value(&RECIPIENTS)?.is_some() {
            resolver.select_recipients(&RECIPIENTS, Share::ZERO)?
        } else {
            resolver.has_random_recipients.set(true);
            let candidates = resolver.config.iter_validators().filter(|&node| !coalition.contains(node));
            candidates
                .min_by_key(|node| derive_random(resolver.seed, "recipient", &[node.0.into()]))
                .into_iter()
                .collect()
        };
        let withholding = Withholding { release_at: resolver.resolve_optional_delay(&RELEASE_AT)?, recipients };
        Ok(WithholdCertificate { coalition, kind, withholding })
    }

    fn get_coalition(&self) -> Option<&Coalition> {
        Some(&self.coalition)
    }
}

#[derive(Default, Saveable)]
struct CertificateFilter;

impl Layer for CertificateFilter {
    fn handle_input(&mut self, context: &mut Context, inner: &mut InnerNode, input: Input) {
        let plan = inner.plan;
        for output in inner.collect_outputs(context, input) {
            let find_attack = |certificate: &Arc<Aggregate>| {
                let attack = plan.find_attack::<WithholdCertificate>(context, certificate.statement.slot)?;
                (attack.kind == certificate.statement.kind).then_some((certificate.statement.slot, attack))
            };
            let Some((slot, attack)) = list_certificates(&output).into_iter().flatten().find_map(find_attack) else {
                context.outputs.push(output);
                continue;
            };
            let WithholdCertificate { coalition, kind, withholding } = attack;
            if let Output::Report(Event::CertificateFormed(certificate)) = &output {
                let announcement = match kind {
                    StatementKind::Prevote => Announcement::PrevoteCertificate(certificate.clone(), None),
                    _ => Announcement::VoteCertificate(certificate.clone(), None),
                };
                coalition.share_message(context, &withholding.recipients, &Message::Announcement(announcement));
            }
            let release_at =
                withholding.release_at.map(|offset| context.config.get_slot_start(slot).saturating_add(offset));
            coalition.withhold_output(context, inner.delayed_outputs, (&withholding.recipients, release_at), output);
        }
    }
}

/// Returns the latest certificates in `output`. Bids and blocks pass, so that the members can extend the certified block.
fn list_certificates(output: &Output) -> [Option<&Arc<Aggregate>>; 2] {
    match output {
        Output::Report(Event::CertificateFormed(certificate)) => [Some(certificate), None],
        Output::Send { message: Message::SyncResponse(segment), .. } => {
            [Some(&segment.prevote_certificate), segment.vote_certificate.as_ref()]
        }
        Output::Send { message, .. } => match message.get_announcement() {
            Some(Announcement::PrevoteCertificate(certificate, _) | Announcement::VoteCertificate(certificate, _)) => {
                [Some(certificate), None]
            }
            _ => [None, None],
        },
        _ => [None, None],
    }
}
