//! What a JSON client is sent.

use super::long_frame::{LongFrame, SLICE_BYTES};
use super::objections::Request;
use super::{ShownOp, Translator, schema_to_json, value_to_json};
use crate::{Answer, Error, Frame, Known, Ops, Reset, ServerMessage, SubscriptionId, Welcome};
use serde::{Serialize, Serializer};
use serde_json::{Value as Json, json};
use zonedb_model::Frontier;
use zonedb_model::query::QueryDef;
use zonedb_model::schema::Schema;

impl Translator {
    /// Appends a message's text. It must see all that the client is sent, in order. `schema` is used until the
    /// client has been sent one.
    pub fn encode(&mut self, message: &ServerMessage, schema: &Schema, out: &mut Vec<u8>) {
        match message {
            ServerMessage::Welcome(welcome) => self.schema.clone_from(&welcome.schema),
            ServerMessage::Game { schema, .. } => self.schema = Some(schema.clone()),
            _ => {}
        }
        let told = self.schema.clone();
        let schema = told.as_deref().unwrap_or(schema);
        let (kind, body) = match message {
            ServerMessage::Frame(frame) => {
                let mut json = self.frame(frame, schema);
                json.token = Some(self.token_after(frame).into_string());
                return write("frame", json, out);
            }
            ServerMessage::Answer { number, answer } => {
                self.unanswered.remove(number);
                let mut json = match self.objections.take(Request::Call(*number)) {
                    None => answer_to_json(answer, schema),
                    objection => answer_to_json(&super::answer_to_inquiry(answer.clone(), objection), schema),
                };
                json["number"] = json!(number);
                ("answer", json)
            }
            ServerMessage::Heartbeat => ("heartbeat", json!({})),
            ServerMessage::Welcome(welcome) => {
                self.objections.review(schema);
                ("welcome", self.welcome(welcome, schema))
            }
            ServerMessage::Game { version, schema } => {
                self.objections.review(schema);
                self.known.iter_mut().for_each(|known| known.game_version = *version);
                ("game", json!({ "game_version": version, "schema": schema_to_json(schema) }))
            }
            ServerMessage::SubscriptionFailed { id, error } => {
                self.subscriptions.remove(id);
                self.unwanted.remove(id);
                let objection = self.objections.take(Request::Subscription(*id));
                let error = objection
                    .as_ref()
                    .filter(|_| error.code == crate::ErrorCode::UnknownName)
                    .unwrap_or(error);
                ("subscription_failed", json!({ "id": id, "error": error_to_json(error) }))
            }
            ServerMessage::Stalled(shards) => ("stalled", json!({ "shards": shards })),
            ServerMessage::Redirect { url } => ("redirect", json!({ "url": url })),
            ServerMessage::Goodbye(error) => ("goodbye", json!({ "error": error_to_json(error) })),
            ServerMessage::Queued { place } => ("queued", json!({ "place": place })),
            ServerMessage::Piece { .. } | ServerMessage::DeflatedPiece { .. } => {
                unreachable!("pieces are cut from binary messages only")
            }
        };
        write(kind, body, out);
    }

    /// Use it in place of `encode` for a frame. It returns `None`, and takes no note of the frame, if that is short.
    pub fn begin_long_frame(&mut self, frame: &Frame) -> Option<LongFrame> {
        let ops = frame.sections.iter().map(|section| section.ops.0.len());
        let arguments = self.subscriptions.values().map(|(it, _)| it.args.view().bytes().len());
        let is_long = ops.chain(arguments).sum::<usize>() > SLICE_BYTES;
        let schema = self.schema.as_ref().filter(|_| is_long)?.clone();
        let query = |id| Some(self.subscriptions.get(&id)?.0.query.clone());
        let sections =
            frame.sections.iter().map(|section| (section.clone(), query(section.subscription))).collect();
        let mut head = Vec::new();
        write("frame", JsonFrame { sections: None, ..self.frame(frame, &schema) }, &mut head);
        Some(LongFrame::new(head, self.token_after(frame), sections, schema))
    }

    fn welcome(&mut self, welcome: &Welcome, schema: &Schema) -> Json {
        let Welcome { caller, credential, history, grid, time, game_version, .. } = welcome;
        let before = self.known.replace(Known { history: *history, game_version: *game_version });
        if before.is_some_and(|before| before.history != *history) {
            self.seen = Frontier::default();
        }
        self.seen.retain(|shard| shard <= grid.shared_shard());
        json!({
            "caller": caller,
            "credential": credential,
            "history": history,
            "grid": { "columns": grid.columns, "rows": grid.rows, "zone_size": f64::from(grid.zone_mm) / 1000.0 },
            "time": time,
            "game_version": game_version,
            "schema": schema_to_json(schema),
        })
    }

    /// Without its token.
    fn frame<'a>(&self, frame: &'a Frame, schema: &'a Schema) -> JsonFrame<'a> {
        let query = |id| schema.query_named(&self.subscriptions.get(&id)?.0.query);
        let sections = frame.sections.iter().map(|section| JsonSection {
            subscription: section.subscription,
            fresh: section.fresh,
            ops: JsonOps { ops: &section.ops, schema, query: query(section.subscription) },
        });
        JsonFrame {
            reset: frame.reset.map(|reset| match reset {
                Reset::Expired => "expired",
                Reset::BadToken => "bad_token",
                Reset::Redefined => "redefined",
            }),
            frontier: frontier_to_json(&frame.frontier),
            left: frontier_to_json(&frame.left),
            sections: Some(sections.collect()),
            ended: &frame.ended,
            token: None,
        }
    }
}

fn write(kind: &str, body: impl Serialize, out: &mut Vec<u8>) {
    #[derive(Serialize)]
    struct Typed<'a, Body> {
        r#type: &'a str,
        #[serde(flatten)]
        body: Body,
    }
    serde_json::to_writer(out, &Typed { r#type: kind, body }).expect("JSON can be written to memory");
}

#[derive(Serialize)]
struct JsonFrame<'a> {
    reset: Option<&'static str>,
    frontier: Json,
    left: Json,
    #[serde(skip_serializing_if = "Option::is_none")]
    sections: Option<Vec<JsonSection<'a>>>,
    ended: &'a [SubscriptionId],
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
}

#[derive(Serialize)]
struct JsonSection<'a> {
    subscription: SubscriptionId,
    fresh: bool,
    ops: JsonOps<'a>,
}

struct JsonOps<'a> {
    ops: &'a Ops,
    schema: &'a Schema,
    query: Option<&'a QueryDef>,
}

impl Serialize for JsonOps<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let ops = self.ops.iter().map(|op| op.expect("the gateway packed these ops"));
        serializer.collect_seq(ops.map(|op| ShownOp { schema: self.schema, query: self.query, op }))
    }
}

pub fn frontier_to_json(frontier: &Frontier) -> Json {
    frontier.iter().map(|(shard, position)| (shard.to_string(), position.0)).collect()
}

/// An answer's `outcome`, with the members that go with it.
pub fn answer_to_json(answer: &Answer, schema: &Schema) -> Json {
    match answer {
        Answer::Committed { shard, position, value } => {
            let value = value_to_json(schema, value);
            json!({ "outcome": "committed", "shard": shard, "position": position, "value": value })
        }
        Answer::Failed { shard, position, reason } => {
            json!({ "outcome": "failed", "shard": shard, "position": position, "reason": reason })
        }
        Answer::Rejected { shard, position, reason } => {
            json!({ "outcome": "rejected", "shard": shard, "position": position, "reason": reason })
        }
        Answer::Refused(error) => json!({ "outcome": "refused", "error": error_to_json(error) }),
        Answer::Unknown => json!({ "outcome": "unknown" }),
    }
}

fn error_to_json(error: &Error) -> Json {
    json!({ "code": error.code, "message": error.message })
}
