package probe

// DoubtedSetting lists, as "OID=VALUE,OID=VALUE", a session's values from before
// its transaction, of the sequences that this may have drawn on since.
const DoubtedSetting = "holdfast.doubted_sequences"

// SettleDoubted adds to SequenceSetting those of them of which the backend has no value. Only an error
// tells that, so it takes PL/pgSQL. Each try ends in one, which also takes back the limit on its wait.
var SettleDoubted = Qualified(`do $$ declare entry @text; begin
 foreach entry in array @string_to_array(@current_setting('` + DoubtedSetting + `'), ',') loop begin
  perform case when @starts_with(entry, '0=') then @lastval() else @currval(cast(@split_part(entry, '=', 1) as @oid)) end` + briefly + `;
  raise exception 'it has one';
 exception
  when object_not_in_prerequisite_state then
   perform @set_config('` + SequenceSetting + `', @concat(@current_setting('` + SequenceSetting + `'), entry, ','), true);
  when others then null;
 end; end loop; end $$`)

// MayDo tells whether every user may run SettleDoubted.
const MayDo = `select exists (select from pg_language where lanname = 'plpgsql' and has_language_privilege('public', oid, 'usage'))`
