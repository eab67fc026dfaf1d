# Run by `rails runner`: makes Redmine's default data, four projects and the users, whose API keys it prints.
Redmine::DefaultData::Loader.load("en")
Setting.rest_api_enabled = "1"
Setting.notified_events = []

projects = (1..4).map { |n| Project.create!(name: "Project #{n}", identifier: "project#{n}") }
Integer(ARGV[0]).times do |n|
  user = User.create!(login: "user#{n}", firstname: "User", lastname: n.to_s, mail: "user#{n}@example.invalid")
  projects.each { |project| Member.create!(project: project, principal: user, roles: [Role.givable.first]) }
  puts user.api_key
end
