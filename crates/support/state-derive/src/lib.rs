//! `#[derive(Saveable)]`. The crate `slotsim-state` documents it.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::{Data, DeriveInput, Error, Field, Fields, Ident, Result, parse_macro_input, parse_quote, spanned::Spanned};

#[proc_macro_derive(Saveable, attributes(saveable))]
pub fn derive_saveable(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    expand_type(parse_macro_input!(input)).unwrap_or_else(Error::into_compile_error).into()
}

fn expand_type(mut input: DeriveInput) -> Result<TokenStream> {
    let (save_arms, load_body) = match &input.data {
        Data::Struct(data) => expand_fields(quote!(Self), &data.fields, quote!())?,
        Data::Enum(data) => {
            let (mut save_arms, mut load_arms) = (quote!(), quote!());
            for (index, variant) in data.variants.iter().enumerate() {
                let name = &variant.ident;
                let (save_arm, load) =
                    expand_fields(quote!(Self::#name), &variant.fields, quote!(saver.save_value(&#index);))?;
                save_arms.extend(save_arm);
                load_arms.extend(quote!(#index => #load,));
            }
            let error = quote!(::core::result::Result::Err(::slotsim_state::LoadError::new_malformed::<Self>()));
            (save_arms, quote!(match loader.load_value::<usize>()? { #load_arms _ => #error }))
        }
        Data::Union(_) => return Err(Error::new(input.span(), "a union cannot derive `Saveable`")),
    };
    let load_body = match input.generics.params.is_empty() {
        true => quote!(let result = #load_body; result.map(|value| loader.rewrite_value(value))),
        false => load_body,
    };
    for parameter in input.generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(::slotsim_state::Saveable));
    }
    let name = &input.ident;
    let (impl_generics, type_generics, where_clause) = input.generics.split_for_impl();
    Ok(quote! {
        #[automatically_derived]
        impl #impl_generics ::slotsim_state::Saveable for #name #type_generics #where_clause {
            fn save_state(&self, saver: &mut ::slotsim_state::Saver) {
                match self { #save_arms }
            }

            fn load_state(loader: &mut ::slotsim_state::Loader) -> ::slotsim_state::LoadResult<Self> {
                #load_body
            }
        }
    })
}

/// Returns the match arm that saves the struct or variant at `path`, and the expression that loads it.
fn expand_fields(path: TokenStream, fields: &Fields, save_tag: TokenStream) -> Result<(TokenStream, TokenStream)> {
    let (saver, loader) = (quote!(saver), quote!(loader));
    let (mut bindings, mut saves, mut loads) = (quote!(), save_tag, quote!());
    for (index, (field, member)) in fields.iter().zip(fields.members()).enumerate() {
        let (binding, span) = (format_ident!("field_{index}", span = field.ty.span()), field.ty.span());
        let (save, load) = match parse_mode(field)?.as_deref() {
            None => (quote_spanned!(span=> #saver.save_value(#binding)), quote_spanned!(span=> #loader.load_value()?)),
            Some("environment") => (quote!(let _ = #binding), quote!(loader.get_environment_value()?)),
            Some("cache") => (quote!(let _ = #binding), quote!(::core::default::Default::default())),
            Some(_) => return Err(Error::new(field.span(), "expected `environment` or `cache`")),
        };
        bindings.extend(quote!(#member: #binding,));
        saves.extend(quote!(#save;));
        loads.extend(quote!(#member: #load,));
    }
    Ok((quote!(#path { #bindings } => { #saves }), quote!(::core::result::Result::Ok(#path { #loads }))))
}

/// Returns the argument of the `saveable` attribute of `field`.
fn parse_mode(field: &Field) -> Result<Option<String>> {
    let attribute = field.attrs.iter().find(|attribute| attribute.path().is_ident("saveable"));
    attribute.map(|attribute| Ok(attribute.parse_args::<Ident>()?.to_string())).transpose()
}
