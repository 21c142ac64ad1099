//! The engine's values. They are typed `'static`, and `engine` says what keeps that sound.

use rquickjs::{Ctx, Object};

pub(crate) type Cx = Ctx<'static>;
pub(crate) type Js = rquickjs::Value<'static>;
pub(crate) type JsObject = Object<'static>;
pub(crate) type JsResult<T = Js> = rquickjs::Result<T>;
