AllCops:
  TargetRubyVersion: 3.1
  NewCops: enable
  SuggestExtensions: false
Layout/LineLength:
  Max: 140
# A model is described by its table.
Style/Documentation:
  Exclude: [models.rb]
